# 1931. A recount missed a return and a sale that cancelled out

It was found by independent testing of the fix for [426](426-recount-races-with-requests.md#a-counter-that-is-not-held).

## How it showed
A section that was not held had 8 seats when `reconcile counters` ran. Two were returned, the operator counted 10, and two were booked. `lower` said that it had 8, the manual said to add the rest, and 12 of 10 were booked.

## Cause
Equal units were taken for no change. That is true of a held counter, which only grows, but any other moves both ways.

## Fix
The operator adds units to such a counter only by a count during which the requests that add to it were stopped. It can then only shrink, so equal units do mean no change. The row says so, and so does the manual.
A total that only grows would let the command check this, but a counter stores none, and that would change its format.

## Test
`equal_units_are_no_proof_that_a_counter_which_is_not_held_lacks_any` failed before. It tests only the row.

## Cost
A second count, and a pause of those requests, for each such counter that seems to lack units. No command checks that they were stopped.
