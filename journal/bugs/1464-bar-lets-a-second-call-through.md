# 1464. A bar did not stop a workflow's second call

## Who found it
A reading of the journal, in which [901](901-early-answer-cannot-be-barred.md) admits it.

## How it showed
By reading. A workflow that remembered its first call across a forced recovery could be given to `bar`, and after `resume` it still made its second call, which it may have made before.

## Cause
`bar` reported such a workflow, and stored nothing.

## Fix
It stores the bar too, if the workflow is from before the recovery. That lets the workflow commit what its first call paid for, and leaves it to an operator at any other call.

## Test
`a_bar_keeps_a_workflow_that_remembers_one_call_from_making_another`.
It fails with the fix taken out.

## Cost
A second call that had never been made must be made by hand.
