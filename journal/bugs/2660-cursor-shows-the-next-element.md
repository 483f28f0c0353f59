# 2660. A cursor showed the element after its page

## How it showed
By an independent test. A request showed only the lowest of some sealed offers, by `page_ascending(all, none, 1)`. Its cursor was the next offer, exactly.

## Cause
The cursor was cut from the greater of two neighbours, which an ascending page does not show. The checker's rule covers only a page's own items.

## Fix
A cursor is made from the last element that was shown, and is encrypted: see [the design](../pages.md#cursors-that-are-encrypted-bounded-and-the-same-in-every-version).

## Test
`a_cursor_does_not_depend_on_the_element_after_its_page`, and `a_text_that_no_page_gave_is_refused`.

## Cost
A cursor has 65 characters or more, where it had a few. One of 0.6.0 gets 422, so its client begins again.
