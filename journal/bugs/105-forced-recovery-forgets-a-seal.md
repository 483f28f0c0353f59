# 105. Forced recovery of a cart's own shard let it be paid for twice

## How it showed
A reviewer of [22](22-forced-recovery-reopens-a-paid-cart.md) scripted the loss of two Cart disks, with Checkout intact. If the survivor had missed a commit, or its fence too, the next checkout charged the cart again.
If it had missed the fence of a checkout that was still paying, an add was acknowledged after the recovery, and the commit then erased it.

## Cause
Only a key's replicas knew that it was sealed. And a commit replaced whatever they held, trusting that its fence had stopped all adds.

## Fix
- The group that commits a seal remembers that for ever. A later fence that finds the key unsealed gives `sealed` all the same, and a thaw lists the key as in doubt.
- A replica takes a commit only while its fence has the key frozen, or from one that is sealed. If a majority is not so frozen, the commit changes nothing.

The key is then as it would be had the lost disks acknowledged the commit just before they died: open, with an order that is confirmed. That is a loss which `--accept-loss` accepts, and the manual now lists it.
To seal the key again would erase what has been acknowledged since.

## Test
`protocols/forgotten_seals.rs`. Three tests failed before, and the fourth shows that a commit still gets through a replica that missed its fence.
`verify/models/seal.rs` has the second rule, and shows that with one bad disk a commit never finds a majority without its fence. The simulator fails any run in which one does.

## Cost
Each seal takes a lookup in its group's store, and each commit a stored key, for ever. A commit that needs a replica which missed its fence takes one more round trip. The format changes. These are reasoned, and not measured.

## Review
The reviewer who found the bug ran 2,400 random schedules of recoveries on the fix, with no second charge, and found three flaws.

- At first any later phase took the commit too, so a late copy erased adds once another checkout had fenced the key. `a_late_copy_of_a_forgotten_commit_does_not_erase_adds_…` failed before.
- Each checkout of such a key left it frozen, for an operator to reopen. Its fence is now lifted at once.
- A leader panicked when a recovery had left more suspended workflows in its store than it had counted. A recovered group no longer trusts that count to skip a lookup. `a_founder_that_was_fetching_a_snapshot_…`, in `forced_recovery.rs`, fails without that.

Review on paper found that a copy of the forgotten fence, delayed for the whole of the recovery, froze the key again and let the commit erase later adds. A fence now names the incarnations that its sender knew,
and is refused once most of them have ended. So a leader's first fence at a shard that it has never heard from takes one more round trip. `a_fence_that_is_delayed_for_the_whole_of_a_recovery_…` failed before.

**The record of a seal was first stored in the partition of the sealed key.** Where the `once` has another key, that may be another group's. The followers then refused the entry, and the group committed nothing more.
A random program in `cargo test` showed that. The record is now beside the workflow's answer, and `a_group_remembers_the_seal_of_a_key_that_is_not_that_of_its_once` failed before.

Another reviewer looked for ordinary faults that leave a majority not frozen under a commit's token, by reading and with the random schedules of [bug 35's review](35-dead-shard-stops-all-checkouts.md#review), on three replicas and on five.
They found none. That test fails if a leader ever says that a fence has been forgotten.

A third read every kind of stored key for another whose partition could be a different group's, and found none. Each is in the group's first partition, in that of a workflow's answer, or in that of a key which the leader has checked to be its own.
