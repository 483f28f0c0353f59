# 226. A request that had paid was told that it was cancelled

## How it showed
A reviewer of [bug 22](22-forced-recovery-reopens-a-paid-cart.md) noted it, and it was later scripted. A workflow paid in what a forced recovery forgot, and an operator cancelled it where the survivor had left it.
Its client got 409 `cancelled`, which is for a request that has made no call.

## Cause
The answer was 500 `abandoned` only if the journal had a call, or the workflow had found its own commit. A workflow with no seal finds nothing, and one with a seal may be cancelled before its keys have answered.

## Fix
One rule replaces that search for evidence. A cancellation is journalled as `Abandoned`, and answered with 500, if the request may have done something that is forgotten (`may_have_forgotten_effects`):
the workflow is from before a forced recovery, or is the repeat of one that half a snapshot lost, or one of its seals has found its key in doubt.

The repeat of a request of which no trace was found runs as a new one in every way, and can be told 409. That is what is left of bug [131](131-forced-recovery-forgets-a-resolve.md).

## Test
`protocols/cancelled_after_recovery.rs`. Three tests were told 409 before, and two show that other requests still are. The simulator requires 500 for a workflow from before a founding, and accepts it for a later one only if its seal met a key in doubt (`world/doubts.rs`).

## Cost
The format changes, by one kind of journal entry. A request that had done nothing is told 500 too, since the shard cannot tell. So is one that was told 409 before, if the recovery forgot that.
