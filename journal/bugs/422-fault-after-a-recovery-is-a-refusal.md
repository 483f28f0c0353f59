# 422. A workflow that may have paid in what was forgotten was refused by a runtime error

## How it showed
It was found by reading. A workflow from before a forced recovery, with no effect in what is left of its journal, reads other values this time and has a runtime error. Its client is told 422, which promises that nothing was done.

## Cause
`cancel` counted forgotten effects, and a runtime error did not.

## Fix
Such a workflow is answered with 500 `partly_done`, as is one whose seal has found its key in doubt. Its holds are released as before, and a key that it had frozen is then in doubt. The simulator's oracle allows that answer for just those workflows.

## Test
`a_runtime_error_is_no_refusal_in_a_workflow_from_before_a_recovery`, in `protocols/forgotten_effects.rs`.

## Cost
A workflow that was in flight at a recovery and has done nothing gets 500, where 422 would have been true.
