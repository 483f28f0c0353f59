# Checking for room

## The problem
A full cart took new lines after a power cut ([bug 280](bugs/280-returning-replica-admits-facts.md)). A replica that has missed a key's facts finds room in it, and a fact that one replica has stored can no longer be refused.
Two rounds of fixes had added hints about which replicas were behind. Each hint could be missing, and a restart forgot them all. Adds are 36% of the standard traffic, so the cost of a whole fix matters.

## The rule
Every fact that was acknowledged or read is at one replica of any majority. So a merge under a `limit` is sent only once the union of a majority's facts is known to have room for it.

1. The caller asks a majority for their counts, and the other replicas too unless each of that majority has been heard from in the last 4 ms ([bug 380](bugs/380-check-waits-for-a-silent-replica.md)). The replies wait for no sync, since a count that is too high lets nothing in. If one is 4 ms late, it asks the others, as a read does.
2. If the sum leaves room, or some replica has all of the paths already, the merge is sent.
3. If a majority has no room for one fact, the answer is `full`, with nothing sent. Those replies are durable.
4. Otherwise the key is read. If the union has room, the merge is sent, with no read repair. If not, the union is written back, and the answer is `full`.
5. A read that finds room also finds the *overlap*: the sum of those replicas' counts, less their union. That cannot shrink while they keep their incarnations, so later checks ask the same replicas and subtract it.

Without the last step, every add to a key over half full would read it whole, which is quadratic in the limit. With it, one caller filled a key of 1,000 facts with at most 10 reads, where it would have made 500
(`a_key_is_read_only_each_time_that_half_of_its_remaining_room_has_gone`). Adds that are in flight while the overlap is out of date each make their own read.
**Anything that takes paths out of a key, other than a seal or a new incarnation, must also end its overlaps.**

`verify/models/limit.rs` finds no estimate below what was known, with three and five replicas that are stale, restarted or emptied. It finds each of six mistakes. Two of them shaped the code: an overlap must come from
durable facts, and it must be taken before the counts are asked for.

## Options
| Option | Why not |
| --- | --- |
| More hints, or stored ones | A replica that was silent only to one gateway has missed facts, and nobody knows |
| Skip the check for keys far from their limit | Only a majority knows that a key is far from it. A stale replica, and a new gateway, see an empty key |
| Leases, under which a replica knows that it has missed nothing | They rest on clocks, and one wrong clock may not give a wrong answer |
| Decide one final set of facts when a key fills | A fact at a stale replica may have been acknowledged, so it must join the set |
| Digests beside the counts, in place of overlaps | They agree only while a key is idle, and the cost to avoid is that of a busy key |
| Counts alone, with no facts in the check | A full key could not tell a repeat from a new fact, and would need a third round. Most facts are a few dozen bytes |
| Ask all three replicas | It needs no hedge, but takes 12 messages for an add, and not 10 |
| A coordinator checks and merges in one forward | That is 6 hops and not 8. But a gateway that goes around it cannot know whether facts were sent, so `full` would again need every replica ([bug 37](bugs/37-full-key-gets-504.md)) |
| The caller is a replica, and sends its own count with the merge | A peer that adds its own count has heard a majority of three, and the caller stores the fact on that peer's word. This wins the round trip back, but only for three replicas and a front that holds the key. From a gateway it takes 3 hops. It has not been built or modelled |

## Cost
| An add | Before | Now |
| --- | --- | --- |
| Hops, and syncs | 2, 1 | 4, 1 |
| Messages, with three replicas | 6 | 10 |
| With five | 10 | 16 |
| Hops through a coordinator | 4 | 8 |
| Messages that leave the shard then | 2 | 4 |

The standard traffic ran at 100,000 requests a second on 8 cores of an EPYC, with `bench/compare.py --system becalm --rate 100000 --carts 200000 --warm-up 5 --seconds 12`.
`6791b508` and this change took turns, three times each. The runs are shorter than the workload's. All six passed, with no violation.

| | Before | Now |
| --- | --- | --- |
| CPU µs a request | 57.5, 61.9, 60.4 | 57.7, 59.5, 62.9 |
| Of those, in gateways and cart replicas | 35.1, 40.5, 38.8 | 36.3, 38.6, 41.8 |
| Median add, ms | 4.2, 5.3, 4.6 | 6.2, 6.7, 7.2 |
| p99 of adds, ms | 6.2, 10.2, 7.2 | 8.7, 9.5, 10.2 |

So an add takes about 2 ms longer, and the cost in CPU is less than the runs differ by. The two quietest runs differ by 1.2 µs a request in gateways and cart replicas, which would be 3 µs for each add or removal.
At this rate much of the CPU is [what a busy node pays whatever it carries](fixed-costs.md), so the highest passing rate may fall by more. That was not measured, and nor were coordinators, five replicas, or busy keys over half full on real processes.

## What it did to the tests
Many scripted tests put a fact on one replica by cutting the gateway off from the others, which a check now prevents. They use `Cluster::send_checked`, which sends a merge as if its check had passed earlier.
Their schedules and assertions are otherwise the same. The failing tests did not show all of them: a run that logged each check which ended a merge found about twenty more that had passed without reaching their subject.
