# 901. A workflow that had answered early could not be barred

## How it showed
A workflow answered early, and then paid. A forced recovery forgot the payment. `reconcile` said `answered`, and after `resume` the workflow made the call again, perhaps after the service had forgotten its key.

## Cause
Any stored answer was taken to show that the request's calls were remembered.

## Fix
Such a workflow is `answered` only if it remembers a call. Otherwise it is barred like any other, and repeats keep the early answer.

## Test
`a_workflow_that_has_answered_and_is_barred_after_a_forced_recovery_makes_no_call`.

## Cost
One replay for each such request. As with any workflow, one that remembers a first call is not kept from a second.
