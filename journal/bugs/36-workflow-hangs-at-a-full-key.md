# 36. A workflow hung at a full key while one replica was away

**Part of this is still open.**

## How it showed
A workflow took a unit, and merged into a full key just after one of its three replicas had gone silent. It waited, with its unit, for as long as that replica was away, and `cancel` refused to end it.

## Cause
The merge had been sent to the silent replica, which might have stored it. So `full` could not be said, and a workflow has no other way to end the step.

## Fix
A workflow first *checks* for room: a dry run of the merge at a majority, before it journals any intent. If they are full, so is the step, with nothing sent. A check of one key waits while that is frozen,
and until it is over the workflow can be suspended, inherited or cancelled. A check of several keys does not wait for a frozen one, whose holder might be waiting for another.
The merge that follows leaves out any replica that has not answered the check.

Nor does it wait for a replica that [its peers vouch for](37-full-key-gets-504.md), also when it is inherited or resumed.

**What is left.** The check may find room, and the key fill before the merge arrives. If a replica that may have been sent the merge then goes silent before its peers know that it is full too, the workflow waits for it, suspended if need be.
The fact may be on it, and would then spread, so neither `full` nor a cancellation would be true. Forcing it is bug [7](07-workflows-pass-a-limit.md), since any number of workflows can pass one check.
So waiting is the only right thing, as long as the check reserves nothing. A check that stored a reservation on a majority would end this, so it is not beyond fixing. That takes a further sync, and a way to reclaim
the reservations of workflows that are cancelled or never committed, or else a key would say `full` with room to spare. It has not been built.

## Test
In `protocols/limits.rs`: `a_workflow_is_told_full_at_once_when_a_replica_has_just_gone_silent`, `a_workflow_that_waits_at_a_frozen_key_can_be_cancelled_and_stores_nothing` and
`a_merge_leaves_out_a_replica_that_has_not_answered_its_check`. Two more failed before replicas vouched, `a_merge_whose_key_filled_after_its_check_ends_while_a_replica_is_away` and `an_inherited_merge_is_full_without_a_replica_…`.
What is left is shown by `a_merge_ends_while_a_replica_is_away_that_nobody_knows_to_be_full`, which is expected to fail.
The simulator excused any merge at a limit while a replica was cut off. It now excuses only a workflow that has journalled its intent.

## Cost
A workflow's merge under a `limit` takes two more hops, and one that is `full` saves a commit. The plan counts that, and the simulator finds the same. Quillmart has no such merge.
With several keys, a shard that has no majority now holds up the merges into the others. The journal's format changes.

## Review
The seeds in [bug 7's review](07-workflows-pass-a-limit.md#review) found no hang beyond what is left above. They did find a false alarm: the oracle took a merge's `full` for proof that its intent had been committed,
which a check no longer needs. It now treats that like a seal's `busy`. The two checks that this fix changed were read independently, and are at least as strict as before.

Vouching was attacked as [bug 37's review](37-full-key-gets-504.md#review) says, and nothing was found.
