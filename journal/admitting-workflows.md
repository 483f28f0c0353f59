# The collapse on 30 machines, and admitting workflows

## The problem
At 2,000,000 requests a second, [30 machines](where-the-time-goes.md) confirmed 488,000 checkouts in a minute, where 3.6 million were asked for. We had put that down to one slow shard of Stock. **That was wrong.** The nodes' own metrics show:

| In the second tier | |
| --- | --- |
| Grants | Nearly every leader was at or near the least, 32, also on machines that lost 1% to their hosts |
| Resends | 1,160,000 a second, and up to 34,000 at one node, for 16,000 checkouts answered. Gateways made 710,000 more |
| Checkouts at the gateways | Each second 144,000 were refused, and 39,000 got 504 after 9.5 s |

So the whole tier was saturated, mostly by copies. By reading, four things kept it so.

1. **The timeout was 100 ms, and a take took longer.** The rule that stretched it measured from a request's *last* send, so once everything had been resent it saw only short round trips. It also needed an answer in the last 100 ms, and each of 10,000 windows had few.
2. **A timeout gave the credits back.** So credits bounded the rate of sends, and not the work in flight.
3. **Admission had no real limit.** A leader whose steps queued kept a new workflow's credits until the gateway asked again, 100 ms later. With 120 gateways at the least grant, that allowed 4,800 a second, at a leader that could do about 1,000.
4. **An answer to a request that had timed out and queued again counted for nothing,** so a shard that was answering could seem silent. That may be why 458,000 checkouts were `unavailable`.

## In the simulator
`--overload --large` has four shards of the default tiers, links of 5 to 20 ms that keep their order, up to two replicas of one shard at half speed, and a surge of three times the capacity for 4 s.
In the program `bundles`, each order reads three prices and takes from three counters. With the old rules it **fell to 88 of 1,455 requests a second, and had not recovered 7 s after the surge.**

## The rules
None decides an answer.

**Resends** (`caller/timeout.rs`)
1. A window's timeout is twice its longest recent round trip, from 100 to 900 ms. Only requests that were sent once are measured, and answers to the others double it, as in TCP.
2. A send that no later one has overtaken waits a whole timeout after each answer. So a receiver that is working through its queue is sent no copy.
3. While a receiver answers, resends share the hedges' budget of a tenth of its answers. Beyond that they keep their credits, for up to 900 ms. Settlements have no budget, nor has a shard with an absent replica.
4. A receiver that answers nothing is sent half as much after each round of timeouts, down to an eighth of the least grant, and after six rounds only every 400 ms. One replica's packets no longer undo that for a majority.

**Work that has begun goes first** (`flow_control/grant.rs`, `leader/scheduler/arrivals.rs`)

5. In a tier that runs workflows, has no uncoordinated role, and has several roles or shards, its own steps may use eight times the grant, and the least grant is an eighth. So a slow shard sheds its own checkouts and reads before it slows anyone's takes.
6. While such a node hardly rests, its grant grows an eighth as often, since a workflow's cost shows only several round trips later.
7. A leader is *behind* while its steps wait about 100 ms for credits, or, in such a tier, while its grant is shrinking. It then admits one event in 50 ms. The others wait there unanswered, and keep their credits. If they wait 200 ms although the grant is whole, gateways are told to keep new ones back.
8. No window counts towards that for more than three times its answers. So admission follows shards that give a third of the answers, and one that is far slower, or down, holds up only the workflows that need it.
9. At a leader of another tier that is short of time, steps have half the grant, since they never expire and requests do ([bug 92](bugs/92-surge-starves-some-requests.md)).

**Two slow machines of three** (`lag/verdict.rs`)

10. Replicas that are behind and cannot be spared still give up their groups, if a peer has time: its loop has been idle for half of a span since it was last short. They are read from as before. They take their groups back at once when it runs short, and [handovers back off](lag.md).

## What each did
Each row is one run of seed 0, with 24 gateways, no slow machine, and half of the clients impatient. The capacity was about 440 orders and 970 reads a second. The last column is the share answered promptly 3 s after the surge.

| Rules | Orders a second | Reads | Resends | Prompt |
| --- | --- | --- | --- | --- |
| The old ones | 14 | 74 | 67,342 | 0% |
| 1 to 3, and credits kept until the call while steps queue | 206 | 604 | 20,157 | 69% |
| That, also while the grant is shrunk, and a least grant of an eighth | 230 | 788 | 17,822 | 65% |
| That, and eight times the grant for steps | 384 | 329 | 6,646 | 88% |
| That, and 6 | 429 | 375 | 5,591 | 85% |
| **1 to 3 and 5 to 8** | 430 | 475 | 4,836 | 90% |
| That, without 5 and 6 | 172 | 548 | 16,020 | 57% |
| That, without 6 | 422 | 369 | 5,071 | 80% |
| That, without 6, and three times the grant for steps | 334 | 571 | 8,497 | 62% |
| That, without 6, and 7 only for steps that wait | 362 | 355 | 7,123 | 70% |
| 1 to 3 and 5 to 8, but a window counts for up to 90 times its answers | 451 | 467 | 5,038 | 94% |

The scenario now has 12 gateways and nodes half as fast again, and is in `sim-tests/tests/large.rs`. There, with patient clients, a fixed timeout alone raised the resends from 2,351 to 22,137, and took orders from 930 a second to 623.
Leaving out rule 7 alone changed little (909 orders). It is kept since it is the only limit where the slow shard is of another tier.

**The price is paid by reads,** which keep about half of their rate in such a surge. [On 30 machines](where-the-time-goes.md#with-measured-timeouts-and-begun-work-first) the tier no longer collapses, but one very slow shard still can.

## What failed, and wrong guesses
- **That credits could limit admission.** One workflow from each gateway was already too many, so the leader must count for itself.
- **Keeping a workflow's credits until its call** did about as well as rule 7, with more state. It was dropped.
- **Following the slowest shard whatever its speed** (the last row) gains little, and would let one shard that is twenty times slower stop every checkout.
- **Rule 5 in a tier of one role and one shard** doubled the workflows of `chat` and halved its other requests, with nothing gained.
- **Two slow replicas never recovered** before rule 4. Their iterations doubled to 8 s, since every caller went on sending each of them the least grant ten times a second.
- `a_leader_keeps_its_place_under_load_among_disks_that_are_about_as_slow` failed before rule 4, and passed with it. The cause was not traced. By reading, its first slow sync comes within a few milliseconds of counting as a hang.
- Sequence numbers on packets would tell a loss exactly. They were not built: a receiver also drops requests on purpose, so the timer would have to stay.

### Beside epochs
A leader has a second queue of new events, for [the next epoch](epochs.md). They stay apart. That one holds every event for up to 6 ms, before its name is looked up. This one holds only events that are known to be new, so that repeats are answered while a leader is behind.
One queue would either look each name up twice, or put repeats behind the backlog. By reading, an event passes them in that order, and one that has waited here waits for no further epoch.

## A zone is cut off
In the scorecard's row 5, an add waited 1 s and a checkout 5 s, since nothing ended what a lost gateway had taken. The generator, which stands in for the balancer, now probes each gateway's admin port as HAProxy does.
After 200 ms with no answer to a probe or a request, it closes that gateway's connections, and the clients try again. It resends nothing itself.

| Longest view, add, stock read and checkout, ms | | |
| --- | --- | --- |
| Probes with a wrong `Host`, which the admin port refused | 1,028, 1,036, 1,925, 5,112 | miss, at 0.6 of about 330,000/s on three machines of four cores |
| The same | 1,024, 1,028, 1,028, 5,046 | miss, at 24,000/s on three of two cores |
| With the right one | **285, 287, 926, 1,040** | pass, at that low rate |

The last two had the service of `49f1eb608`, on a shared host. The first was our one turn on a host meant to be quiet, whose CPUs waited 87 to 626 s in each of three runs of 200 s.
That turn gave no other row: searches for the peak used up its time, and a traceback hid the rest. So the scorecard now has a time limit, and prints its rows last even when it is interrupted.

### With these rules
These are single runs of 12 s on a shared host, with three machines of two cores. **The peak was given, and not searched for,** so no row is claimed. No history broke a promise.

| Row | Requests a second | Result |
| --- | --- | --- |
| 5 | 90,000 | Pass: the longest took 268, 270, 1,032 and 1,122 ms |
| 5 | 210,000 | **Miss:** 307, 319, 4,522 and 3,752 ms, and seven seconds were over twice the healthy p99. About 6,700 attempts were refused, 2,800 of them after the healing. The healthy p99s were already 11, 17, 20 and 60, so this was near the peak of a flash sale. Whether rule 6 slows the recovery was not tried |
| 2, busy loops | 75,000 | **Miss:** checkouts' p99 was 46 ms, against 29 when healthy. Nothing failed, so the 664 failures of an earlier run are still untraced |
| 8 | 450,000 in the surge | At least 438,000 were answered in every second, so this was hardly an overload |

A row takes about a minute, so all fourteen and two searches may not fit in a quarter of an hour. `--rate` and `--haproxy-rate` skip the searches.

## Limiters and detectors
Of those that [the design](lag.md#what-it-deleted) wanted gone, **the count did not fall.**

| | Before | After |
| --- | --- | --- |
| When to send again | The fixed 100 ms; the hedge's delay; "merely late"; the hedges' budget; the least window after a timeout | The measured timeout; the hedge's delay; "merely late", now only for hedges; one budget; the window in silence |
| Admitting workflows | Credits withheld while steps queue; memory; expensive keys; giving way to adds; congested services | The queue of arrivals, in place of the first; the other four |
| Shares of a grant | Rules' twins | Those, and steps' share |
| Judges of a slow peer | Lag; late syncs; `lagged_at` | The same, and whether a replica has time |
| **In all** | **14** | **16** |

The late syncs stay since echoes are paid for by traffic: an idle shard, or one whose disks are all slow, has no lag to go by. `lagged_at` stays since it acts within one hedge, and a verdict takes over a second.

## Dividing a machine's cores
At 1,000,000 requests a second, each of a machine's two loops of Cart took 8.5% of its CPU, each of the second tier's two took 11%, and each of four gateways and a hub 5.6%. A loop is full at 12.5% of eight cores, so the second tier fills first, and sooner where a replica leads for a slow peer.

| Shards of each tier, and gateways | Each loop's share, % | Against it |
| --- | --- | --- |
| 2, 2 and 4, the default | 8.5, 11, 5.6 | The second tier fills with a quarter of the cores idle |
| 2, 3 and 4 | 8.5, 7.3, 5.6 | Shards are dealt to cells in turn, so a cart and its checkout would be in different cells |
| 3, 3 and 3 | 5.7, 7.3, 7 | Over HTTP/1.1, which HAProxy speaks, gateways take half of the CPU and would fill first |
| 3, 3 and 6 | 5.7, 7.3, 4 | Half as many packets again, where the kernel already takes half of the CPU |

These are reasoned. One attempt to measure them met a host that was short of CPU, and shows nothing. So **the default is unchanged.** We advised three of each for HTTP/2, but [on six machines](where-the-time-goes.md#six-machines) it was no better.
