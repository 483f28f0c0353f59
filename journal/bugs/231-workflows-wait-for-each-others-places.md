# 231. Workflows waited for each other's reservations while the replicas were apart

## How it showed
A tester who attacked [reservations](36-workflow-hangs-at-a-full-key.md) on real processes cut a shard's replicas from each other, but from no other node. Of 16 workflows that merged into the same keys,
14 or 15 hung until the cut healed, and plain adds to those keys got 504. No release had this.

## Cause
A workflow sends no fact until it has an answer for all of its keys. So two could each hold the last place that the other waited for. Only a promotion ends that, and only a replica ran one, for which it needs a peer.

## Fix
A workflow that has had a place for a second, and still waits at another key, promotes its own reservation (`own_promotion` in `caller/quorum/reserving.rs`). It is the same exchange that a replica runs,
and its condition, a majority that has the reservation and is not full, does not depend on who runs it. It is cancelled when the workflow stops reserving.

To let the workflow go on without a reservation would have been simpler, but would have widened what is left of bugs 36 and 7.

## Test
`workflows_that_hold_each_others_last_places_end_although_the_replicas_cannot_reach_each_other` stages the cycle. Both workflows end, and with no promotion both get 504.
The tester's script, which hung by its fourth round, held for 25 rounds of 300 keys, and for 25 more with one replica dead.

## Cost
Such a cycle lasts for a second. Nothing more is sent for a workflow that has all of its places sooner, and no format changes.
An add still waits if the replicas are apart and the workflow that has the last place cannot reach them either.

## Review
Another tester raced workflows and adds at keys with a limit, in 270,000 requests on real processes under cuts, kills and pauses. Nothing was lost, stored despite `full`, refused with room, or stuck.
