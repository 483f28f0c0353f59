# 732. A payment whose workflow a restore had abandoned was not reported as a lost order

## How it showed
On paper: a workflow that had made no call by the cut, and paid afterwards, was `answered` in `reconcile bar`, so nobody would deliver its order.

## Cause
Its stored answer is 500 `abandoned`, and any stored answer gave that word.

## Fix
That answer is reported as `barred`.

## Test
`a_request_that_was_abandoned_is_reported_like_one_whose_outcome_was_forgotten`. It fails with the fix taken out.

## Cost
None.
