# 1160. `reconcile` misread ordinary files in silence

## Who found it
The manual was tried as a new user would: `manual/open_quote_hides_payments`, `manual/thousands_comma_shifts_a_row` and `manual/comma_in_a_heading_hides_the_columns`.

## How it showed
A shopper's name began with a quote, in a column that is ignored. `bar` and `sealed` did 2 of 6 lines and succeeded, and the other 4 carts were charged again.
Under `amount,cart,id,refunded`, the row `1,250,c1,k1,` barred the cart `250`. A file with semicolons was refused because its first heading had a comma.

## Cause
The `csv` crate never reports a bad quote. Further cells were allowed if they were empty, as they are whenever the last column is. The separator was the first that the first line had.

## Fix
Every command reads through `reconcile/sheet.rs`, which refuses whatever has two readings. `answers` had a shortcut of its own for an empty list, which is gone.

- The crate still splits the text, and each cell is compared with the text that it came from.
- Two stray quotes make a well-formed cell. So a record is refused if two of its lines would pass for rows.
- A row's width must be the header's, unless the columns that are read come first (it may then be shorter) or one of them is last (it may then be padded).
- A count that is followed by three digits in an ignored column is refused, unless that column has only numbers and the whole would exceed `seen`.
- The separator is the one that gives the most of the columns that are needed.

The same search found three more: a second header in another order, a key that a spreadsheet had rounded, and a mistyped idempotency key, which `answers` reported as resolved before.

## Test
The tests of `reconcile/sheet.rs`. Four of them failed before.

## Cost
Some files that were read rightly are now refused, such as one whose rows leave out their last cells while an ignored column comes first. The message says what to change.
No reader can see that a spreadsheet has dropped a key's leading zeros, or that every row has both one cell too many and one too few.

## Wrong guesses
To refuse every cell of several lines would refuse addresses. To look at each line alone would too, since an address's last line is followed by the rest of its row.
At first a line passed for a row only at the full width. An independent tester then hid a payment in a file whose rows end at their last value (`values/two_stray_quotes_still_hide_a_payment`).
