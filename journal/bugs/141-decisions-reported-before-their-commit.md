# 141. `cancel` and `resolve` reported success before anything was committed

## How it showed
It was found by reading, and then scripted. A leader that had just been cut off took a `cancel`, and stopped listing the workflow, which is what the command waits for. Its successor ran that workflow to its end.
A `resolve` was lost in the same way, and its call was retried.

## Cause
A leader lists its workflows with its own uncommitted changes.

## Fix
A decision now [waits for every replica](131-forced-recovery-forgets-a-resolve.md) before it is carried out. From then until its own entry is committed, the workflow is listed as it was before (`leader/scheduler/decisions.rs`).
`resolve` polls that list, as `cancel` did.

## Test
`a_workflow_stays_listed_until_its_cancellation_is_committed` and `a_call_stays_listed_until_its_resolution_is_committed`, in `protocols/elections.rs`, cut the leader off after each packet of a command. They make the command's checks on the node, and do not run it.
Both fail without the fix.

## Cost
`resolve` takes about 0.1 s longer, which is its pause between looks. That is reasoned, and not measured.

## Review
Someone who had not written the fix read it, and found no way for a listing to drop a workflow before its decision is committed. Another [ran the commands](../runs.md#following-the-manual-at-d96dc09) with a replica away and the leader killed.
