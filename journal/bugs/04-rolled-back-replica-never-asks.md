# 04. A rolled-back replica never asked the nodes that remembered it

## How it showed
One cart replica was put back from an image, data and anchor together, while the other replica that had the last add was down. The gateway that had been
given the acknowledgement ran all along and could be reached. A checkout was then confirmed and charged without that add.

## Cause
A node tells a replica what it remembers only in the packets that it sends to it anyway. On probation the replica greeted only its peers. A checkout makes the
gateway send nothing to the cart's replicas, so the replica counted in the fence of a leader that had never met it.

## Fix
A replica that starts asks every node of the layout but the hubs, and these answer whatever state they are in (`incarnation/probation.rs`). It serves once
each has answered or has twice refused a connection, or after 0.7 s. The 0.7 s outlasts the search for a way around dead
hubs. The wait goes on while answers keep coming, because 600 nodes without hubs are dialed one by one. Whoever stays silent is asked again every second.

A relative was fixed with it. Each start logs a batch, so a few starts or pauses that cut the probation short carried the replica past the position that the
witness had seen. The position at which a probation began is now logged, and stands until a probation has been seen through.

What is left is the assumption in [the guarantees](../../docs/guarantees.md#assumptions): no node that remembers answers within the probation. To wait for
every node would let one dead gateway keep a replica out for ever, against the contract's sixth promise. A witness that answers later exposes the replica
then, unless the replica has meanwhile written past the evidence and restarted or been paused.

A reading of the rule on paper found that a witness with a backlog on its disk, or one that was itself waiting, would not have answered; that one reset
connection would have passed for a death; and that a run of dead neighbours could have ended the wait early. All three were changed. The first version also held
back the position of a founder that was not on probation, which could then be taken for rolled back until its founding was synced.

## Test
In `node/tests/protocols/rollback.rs`, from `a_replica_asks_a_gateway_that_has_no_reason_to_speak_to_it` on. The reproduction on real processes no longer shows the bug. Nor does it with three hubs,
all of them paused: the replica was then exposed 0.66 s after its start. The audit told shards apart by their connections, and now takes them from `status`.

## Cost
These are reasoned, and not measured on real machines.
- A start takes one round trip and one sync more. With a node whose process is dead, it takes about 0.1 s, or 0.7 s through hubs.
- While some other machine is silent, a restarted replica counts after 0.75 s, where it took up to 0.3 s.
- Each replica connects to every node. Without hubs, nodes in a cluster of over 166 dial faster than they did: 1,200 times a second with 600 nodes, where it was 333.
- Two new messages and a new field in the log: format 13.

## Review
A reader who had not written the code followed each way out of a probation, and each gate that a question or an answer passes, and found no fault. `protocols/probation.rs` was written to condemn a healthy replica, by crashes
and pauses between any two syncs of three starts in a row, and did not. A machine that resumes with its memory asks no witness, which the assumptions exclude. Hubs and real processes were not tried.

**The fix broke the contract's second in a large cluster without hubs.** A node dialed one peer in 3 ms, so a replica took 1.6 s to ask 600 nodes, and did not count until then. The gap now shrinks with the number of peers that are
dialed directly, so that it takes half a second at most. `a_node_without_hubs_dials_all_others_in_half_a_second_however_many_they_are` had dialed 247 of 599 before. That test has a clock of its own; 600 real nodes were not run.

**The fix still waited only 0.3 s for a peer,** which is the likeliest witness. One whose first packets were lost was passed over, and a read then lacked an acknowledged add. There is now one bound for all.
`a_replica_waits_as_long_for_a_peer_as_for_any_other_witness` failed before. With a silent peer, the scripted cluster acknowledges an add 0.8 s after the restart, which is within the contract's second.
