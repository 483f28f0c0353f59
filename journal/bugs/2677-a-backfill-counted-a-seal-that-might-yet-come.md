# 2677. A backfill counted a key before its seal, and again after it

## How it showed
An independent test counted 3 lots as 4, with an increment chosen by `sealed ?? "open"`. By reading, a changing value also passed through the result of a `close` or a `read`.

## Cause
A seal's note is final, but its absence is not. And `bindings` left out those two steps.

## Fix
An optional parameter from `sealed` is changing, so the keys that are open are rejected. The note that `let some(note) = sealed` gives is fixed. What a `close` or a `read` gives changes with its inputs.

## Test
`a_seal_that_may_yet_come_chooses_no_increment`, and `an_exported_value_is_not_counted_through_a_close_or_a_read`.

## Cost
None at run time. `send` still cannot tell that `--export-of` names the wrong state, since an export's lines do not name theirs.
