# 2380. A probation could end before a witness was dialed

It was found by reading, and was never released.

## Cause
[The guarantees](../../docs/guarantees.md#assumptions) say that any reachable node which remembers a replica's later state exposes its old disk. [The rules for slow hubs](../slowness-adds-no-traffic.md) broke that among many nodes, in three ways.

- A paused process takes connections. So a paused zone used up the budget for direct links, and a witness that was cut from its hubs was not dialed.
- Any late answer held dials back for 100 ms, but only an answer to the question made the probation longer. So one late echo could cover the whole time between the loss of a way, at 0.6 s, and the end, at 0.7 s.
- With over 32 silent nodes, each was asked 6 times and not 15.

Each needs most of a shard's disks to have gone back with nobody told. The replica then served, and was exposed only later.

## Fix
The node tells its host when a probation is within two rounds of its end, and the host keeps no budget from then until it is over. That leaves as long for dials as there was before the budget.
While late answers to the question keep coming, the end keeps moving away, so hubs that are merely slow are still not bypassed.

Every silent witness is asked in each of the first 14 rounds again. Further rounds, which only slow hubs cause, still go in turn. So slowness still adds no questions.

| Other option | Why not |
| --- | --- |
| The probation waits for the budget | Beside 207 paused nodes that is 20 s, in which a shard with one replica among them has no majority |
| Only a link that opens is paid for | It does not cover the hold after a late answer |

## Tests
`paused_peers_do_not_keep_a_probation_from_one_that_only_a_direct_link_reaches` has the host's half, and fails without the waiver. Two tests in `many_nodes.rs` have the node's. No test runs both halves together.

## Cost
**It has not been measured among hundreds of nodes.** A replica whose hubs answer nothing for 100 ms, after the first 0.6 s, dials all who are silent, as it did in `49f1eb608`. A restarted zone that is short of CPU may do that.
A probation also sends a silent node up to two and a half times as many questions as it did with the first rules.
