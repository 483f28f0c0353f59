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

The check may find room, and the key fill before the merge arrives. If a replica that had been sent the merge then went silent, the workflow still waited for it: the fact might be there, and would spread.
Forcing it is bug [7](07-workflows-pass-a-limit.md), since any number of workflows can pass one check. So a workflow that brings one fact to a key now *reserves* its place first (`crdt/reservations.rs`, `caller/quorum/reserving.rs`):

1. Once its intent is committed, it asks the replicas for a place. A reservation is stored and spread like a fact, but no read, seal or rule sees it. A replica admits facts and reservations together only up to the limit, so the bound is as it was.
2. One grant is enough, and is copied to a majority. If a majority is full and lacks the reservation, the step is `full`, whatever a silent replica has granted, since no fact has been sent.
3. The grant is committed before the fact is sent, or a deposed leader could send it after its successor had said `full`. Every majority then has a replica that takes the fact.
4. Only facts make a key full. A request that lacks room because of reservations waits, and the replica *promotes* them to facts. So no add depends on a workflow's shard, and nothing has to be reclaimed.
   That needs a majority which has the reservation and is not full. A replica never loses the first or stops being the second, so no reservation is both promoted and refused.
5. A forced recovery of the key's shard voids its reservations, since the replicas that refused one may be gone.

No such fact is ever sent and then refused. To end bug 7, [every other merge of a workflow now reserves too](07-workflows-pass-a-limit.md#fix). So one fact for a key that is frozen, among several keys, no longer waits for a silent replica either.

**An attempt that failed.** The first version let reservations make a key `full`, and needed no promotion. It passed 600 seeds of `limits.calm` under `--push-limits`, but review found that it gave wrong answers with no fault.
An add could be told `full`, and the key then be read or sealed with a place free. And a workflow that a forced recovery forgot kept its place for ever. The oracle allows the first, since it counts merges that are under way, so a scripted test guards it.

**What is left.** A majority cannot refuse several facts for one key, so such a merge can wait as before. Its reservation would be refused although the key had room for fewer. A silent replica might have granted it,
and it could then be neither promoted nor given up. To release it would make adds wait for the workflow's shard, which is a worse fault than this one. That has not been built.

## Test
In `protocols/limits.rs`: `a_workflow_is_told_full_at_once_when_a_replica_has_just_gone_silent`, `a_workflow_that_waits_at_a_frozen_key_can_be_cancelled_and_stores_nothing` and
`a_merge_leaves_out_a_replica_that_has_not_answered_its_check`. Two more failed before replicas vouched, `a_merge_whose_key_filled_after_its_check_ends_while_a_replica_is_away` and `an_inherited_merge_is_full_without_a_replica_…`.
`a_merge_ends_while_a_replica_is_away_that_nobody_knows_to_be_full` failed before reservations, and `protocols/reservations.rs` has their rules, with three planted bugs.
Taking out the second commit, the naming of suppliers, the voiding, or the end of promotions at a founding each makes at least one of those tests fail.
What is left is shown by `so_does_a_merge_of_several_facts_into_one_key`, which is expected to fail.
The simulator excused any merge at a limit while a replica was cut off. It now excuses only one of several facts, once it has journalled its intent.

## Cost
A workflow's merge under a `limit` takes two more hops, and one that is `full` saves a commit. The plan counts that, and the simulator finds the same. Quillmart has no such merge.
With several keys, a shard that has no majority now holds up the merges into the others. The journal's format changes.

A reservation adds four hops and two syncs, one of them a commit. Its fact is stored a second time, for good, even once the key is sealed. In a role that has had a reservation, each merge under a limit looks for the key's,
and counts its places by the index (bug [230](230-adds-go-through-a-whole-key.md)). An add that finds the last places reserved takes two more round trips, between replicas. If those cannot reach each other, it waits for the workflow instead (bug [231](231-workflows-wait-for-each-others-places.md)).
Adds take no more hops than before, and a role that has had no reservation, like Quillmart's, does no more work. The hops and syncs are the plan's, and the rest is reasoned, and not measured.

## Review
The seeds in [bug 7's review](07-workflows-pass-a-limit.md#review) found no hang beyond what is left above. They did find a false alarm: the oracle took a merge's `full` for proof that its intent had been committed,
which a check no longer needs. It now treats that like a seal's `busy`. The two checks that this fix changed were read independently, and are at least as strict as before.

Vouching was attacked as [bug 37's review](37-full-key-gets-504.md#review) says, and nothing was found.

Reservations were attacked twice on paper. The second attack found that a replica which waited for a refused reservation, and could not hear its full peers, gave adds 504 for the length of the cut. The caller now copies a full replica's facts to it.
Then 5,000 seeds of `limits.calm`, 4,000 of them under `--push-limits`, and 3,200 of six other programs broke no promise. Over 2,500 promoted a reservation, and 264 took a key exactly to its bound.
Within 200 seeds the simulator catches a merge that ignores reservations, and the promotion of a refused fact. It does not notice if nothing is ever promoted, so only a scripted test guards that.
No workflow in `limits.calm` brings several facts to one key, so in CI that path too has only scripted tests.

### Merges of several facts in the simulator
A copy of `limits.calm`, which was not kept, had three more workflows. After a `once`, each did `merge guest into … for guest in ids`: into one room, into one hall, and into several rooms.
It ran 2,000 seeds from 2410000, half of them with `--groups 2`, and 2,000 from 2420000 under `--push-limits`. None hung beyond what is left above, and no key passed its bound.
Two, 2410999 and 2421975, found [a merge that was told `full` for no reason](241-acknowledged-facts-told-full.md).
