# 1426. A workflow that had made a call could not be ended while its version was missing

## How it showed
By independent testing of calls in doubt. If the source of that version was lost, the workflow kept its holds for ever.

## Cause
A workflow that has called is left to finish unless it never can, and only a runtime error counted as that. Its call could not be resolved either, since only the flow can judge a response.

## Fix
A missing version counts too. If the call is still pending, it is listed with its key, and can be halted. The workflow can be abandoned once the quiet time is over, which gives the call up.

## Test
`a_workflow_that_has_called_can_be_abandoned_while_its_version_is_missing`, in `protocols/edits.rs`, was expected to fail. It now halts the call first, and also checks that nothing is ended within the quiet time.

## Cost
Such a call is listed without its service or its body. The simulator's operator leaves these workflows alone, since the reference cannot tell that a version is missing.

## What the first fix broke
A workflow that had answered, and only owed a settlement, was listed as one that may be abandoned, although the command was refused. `neither_an_operator_nor_an_edit_changes_the_answer_or_the_commit` caught that. The list now looks for a stored answer.
One case of `a_workflow_that_has_called_is_not_cancelled_wherever_it_waits_afterwards` demanded this very bug. It now demands that a plain cancellation is refused, as do its other four.
