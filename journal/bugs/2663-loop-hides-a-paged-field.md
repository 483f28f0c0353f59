# 2663. The checker took a field for shown if it stood in a loop that may be empty

## How it showed
By an independent test. `[member.email for code in granted]` passed for showing the address, and a client that was shown none found it from made-up cursors, in 128 requests.

## Cause
"Is in the answer's expression" stood for "reaches the client". The same held for the body of a 204, and for a field that is shown only as a map's key, which parts it from its element.

## Fix
A loop shows only parts of its own elements, a map's keys count only if they are whole elements, and a 204 or 205 shows nothing. Cursors can no longer be made up. The rule now stops only new texts, so that one that has served still builds.
The first fix also rejected a page that is taken inside a loop and shown whole, which an independent test found. A loop now shows those too.

## Test
More cases in `a_reply_may_hide_nothing_that_cursors_would_reveal`.

## Cost
Such a text must be mended at its next edit.
