# 253. A workflow whose fold awaited a missing version could not be cancelled

## How it showed
A tester of the operator's tools found it by reading, and a scripted test confirmed it. The manual says that a workflow whose version is missing can be cancelled.

## Cause
An effect that has begun is finished before a cancellation, and only that version can finish a fold. An earlier leader may have applied it, or may yet be sent a late copy.

## Fix
Once the halt is committed, the fold is sent again as *void*. Its shard needs no version for that. It gives the outcome that it has, or records for good that the fold did not happen, which turns away any late copy.
The decision waits for that outcome. If the fold did happen, a cancellation is refused, and the operator must name it as an effect.

## Test
`a_workflow_can_be_cancelled_while_its_fold_awaits_a_missing_version`, in `protocols/edits.rs`, was expected to fail. The test after it has folds that were applied, suspended workflows, and late copies.

## Cost
One stored record for each void fold. The version 0 now means void. The simulator's operator does not take this path.
