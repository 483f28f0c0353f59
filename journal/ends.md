# Troubles that end with their cause: the test, and where a group leads

## The problem
Two seconds of stutter at one replica left checkouts failing for 25 s ([2775](bugs/2775-stutter-overloads-a-healthy-leader.md)). On 30 machines, groups were still changing leaders 40 s after a cut had healed,
and 12 of 60 healthy replicas were judged to lag. The simulator saw none of this: its overloads run at 40% of the peak, on nodes 300 times slower than real ones, with no pacing and no limit on a link.

## The test of ends
`sim-tests/tests/ends.rs` runs the default tiers with three gateways. Nodes are 60 times slower than real ones, and run the server's own pacing. A link carries a sixtieth of 1 Gbit/s, and drops what would wait 500 ms.
Credits and `chunk_bytes` shrink alike. A closed loop finds the peak with no delay on the links, and open-loop clients then send 80% of that, at a round trip of 0, 10 or 100 ms. A client retries a refusal five times, with doubling pauses.

After 7 s comes one of ten faults, for one or two seconds. Five seconds later, plus the time that the largest possible backlog needs at the spare 20%, as many clients must be served as before, within a point, and with at most 1.5 times the p99 and 20 ms.
A run takes 10 to 17 s of CPU, and every answer is judged as in any other. It reproduced 2775 at its first try, with the same 0:2:1.

What it does not show:
- A slowed node pays for each packet 60 times over, so at a round trip of 0 its loop never sleeps, and is 97% busy at 80% of the peak. A real one is less so.
- The peak is a closed loop's, which is more than any rate that would pass a benchmark.
- A simulated store is cold one time in four, and not because it has just started.
- The older overload scenarios keep their fixed pacing and unlimited links. Their pinned seeds would all have moved, and a pacing of 1 ms means little to iterations 300 times too long.
- A hot key. With 40% of the requests at one, a run did not end in 250 s of a busy machine, and we removed the option.

## The rule
Each heartbeat has its sender's *load*: the share of the last quarter of a second for which the loop was busy, or waited for a core. Below 50% a replica has time. From 85% it is full.

1. A replica that lags gives its work away at once only if a peer has time. Otherwise it must have been accused for 2.5 s, and work under two thirds as much as its least busy peer. One that does as much as they do is carrying its share.
2. A slow disk's groups go only to a peer that has time, unless a sync takes 500 ms or a backlog lasts.
3. If a peer is short of time, the hold after a lag is a sixteenth as long: 1.5 s, doubling at each relapse to 25 s. A disk is then well after 0.5 s of prompt syncs, and not 5 s.
4. A group goes first to the replica that it prefers, and then to one that has time.
5. A successor must keep up in ten more ticks than it does not, where it needed ten in a row. A full leader no longer keeps a group for the sake of a slow call.
6. A peer whose syncs take 500 ms counts as behind ([2921](bugs/2921-equal-disks-take-turns-at-lagging.md)).

It deletes the latch `has_time`, which stayed true at any load until the grant had fallen to a quarter, and with it the verdict's use of the grant. It adds no timer. The load replaces that detector.

## Each part by itself
These are clients' retries in one run each, at round trips of 0 and 10 ms. A star means that the trouble outlasted the test. Any change of timing moves the rate by up to a tenth. In the last row a replica had time below 60%, and in the others it was short of it from 75%.

| Build | Stutter, `bundles` | Stutter, `quillmart` | Slow disk, `bundles` | Slow disk, `quillmart` |
| --- | --- | --- | --- | --- |
| 0.7.0 | 79,745\*; 62,787\* | 100,868\*; 86,286\* | 77,507\*; 73,658\* | 120,304\*; 71,627\* |
| The group comes back (3, 4, 5, and the two thirds) | 47,791\*; 33,095\* | 51,498\*; 11,108 | 41,749\*; 42,954\* | 35,690\*; 5,418 |
| That, and a lag must last (1) | 33,563\*; 2,708 | 7,449; 1,580 | 32,516\*; 27,689\* | 16,648; 2,905 |
| That, but no verdict at all | The same | The same | The same | The same |
| **All, with the slow disk (2)** | 33,563\*; 2,708 | 7,449; 1,580 | 131; 25 | 26; 3 |

So for a brief trouble under load, no verdict is best, and the rule now reaches none. The verdict stays for peers that have time, and for troubles that last: see [lag.md](lag.md). We did not measure those again, beyond their scripted tests.

Of 60 cases, the trouble lasted in 37 with 0.7.0, and in 23 with these rules. In all of those the replicas lead one group each: see [2920](bugs/2920-backlog-outlasts-its-cause.md).
With the pipelined log and the admission limit too, it lasts in 9 of the 30 cases of `bundles`, where it did in 19 with 0.7.0 and in 15 with these rules alone.
After the last changes of flow control and pacing it lasts in 10: seeds 0, 2, 7, 9, 17, 20, 21, 23, 27 and 29. Seed 20 is new, a zone that is cut off at 100 ms. Its workflows' p99 is 3.8 s where it should be back at 1.2.

## On real processes
This is the script of 2775, on three machines of two cores. At 24,000 and 34,000 requests a second, either build's peer had time, and carried two groups. These are all the runs at 56,000, beside other work on the same computer.

| Build | Groups led, every 4 s | A checkout's p99: before; from 8 s after | Attempts refused in 12 s |
| --- | --- | --- | --- |
| 0.7.0 | 0:2:1 throughout | 150 ms; no answer | 763,369 |
| These rules, with time below 60% | 0:2:1, and then 1:1:1 | 109 ms; 12 s | 268,852 |
| With time below 50%, the pipelined log and the admission limit | 1:1:1 throughout | 102 ms; 304 ms | 7,820 |
| The same | 1:1:1 throughout | 2.6 s, so the load was not carried even at first; no answer | 295,023 |
| The same | 1:1:1 throughout | 165 ms; 164 ms | 0 |
| 0.7.0, just after that | 0:2:1 throughout | 90 ms; no answer | 673,719 |

We also tried a stutter that lasts, of 10 ms in every 20, at 44,000 a second. Neither build carried that load even before it: the p99 was 507 ms with 0.7.0, and there was no answer with the new build, in which no group moved. So it says nothing of the rule, and that cost is not measured.

## Rows stay rows
An election or a lost link handed over every row, although no resend for such news can match one. A queued row was also handed over only to be refused or cancelled. Both are gone.
In a surge of `quillmart`, 17,710 rows were handed over, and now 3,518. We did not time it.

A row that meets a cold key is still handed over. It then asks the third replica, so it would need its own record of whom it has asked, which is what a refusal rests on. In a cold start that was about 12,000 of 125,000 requests.

## Placing groups by their load was not built
By default a shard has as many groups as replicas, and a group has both the hot item and its share of workflows. Moving it moves both, so no placement helps.
With six groups the hot leader could shed one: on paper its 90% falls to 65%, and a peer with three groups is then at 75%. That is a sixth, for twice the entries at every load, and it needs each group's cost, which no node counts.
Joining a caller's takes of one key attacks the same 90% directly.

## Wrong guesses
- **That it is enough to give the group back soon.** A move there and back overloads the peer for 3 s, which is worse than the stutter.
- **That a leader with a slow disk must go.** With syncs of 200 ms it cost 131 retries where it stayed, and 32,516 where it went for a few seconds.
- That a peer is short of time from 75%. Loads hovered there, and fell below it because of the fault itself, so the group moved after all. With 60% the same happened on real processes.
- That only a fit peer may take work. A leader with syncs of 1.1 s must still give way to peers with 60 ms.
- To count the 2.5 s from when a replica is behind. Among busy peers that alone can take 1.7 s.

## What is left
- A stall of a leader's network of over about 330 ms is taken for its death, once in 30 s, and costs an election. That is [quick failover](failover.md). No stall of up to 500 ms spares a replica, in a scripted test.
- The false verdicts of 30 machines were not reproduced. Rule 1 removes them only where the peers were half busy.
