# 903. A workflow that had answered early woke up to a second late

## How it showed
`confirm`, in `examples/seats`, took a median of 400 to 650 ms.

## Cause
Replicas' notices were gathered for a second, and a leader's own watch began after a second. That suits a workflow which has waited for 30 s, and not one that leaves memory after one.

## Fix
In a group whose workflows answer early, the first notice of a workflow in each second wakes it at once.

## Test
`a_suspended_workflow_that_has_answered_goes_on_as_soon_as_its_data_comes`.

## Cost
In such a group, a key that changes all the time costs each of its waiters two looks a second, and not one.
