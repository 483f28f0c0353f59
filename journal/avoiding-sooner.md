# Avoiding a slow machine sooner

## The problem
At the true peak, six rows of [the scorecard](rates-of-0.6.0.md#the-scorecard) missed that slow one machine or cut it off, and none had been traced.
We played them again on three machines of two cores, with C given as 190,000/s, and put the nodes' logs, their CPU and the routing map beside each second's latency.
The computer was shared, and its host stole 1 to 8% of the time. Each figure is of one run of 12 s. No history broke a promise.

| Row | What happened | Cause |
| --- | --- | --- |
| 5 | The new leader came after 0.99 s. Requests queue for at most 0.9 s, so some were refused, and their clients paused for a second | Nothing but Raft's timeout noticed a cut |
| 4, 3 | A stuttering machine was spared after 2.3 to 2.8 s, and one of two after 7 s. The rule allows 1.25 | An echo waited for a sync, and had to take 2.25 times as long as a healthy one. A stutter adds about 10 ms, which was only just enough |
| 2, links | The replicas were spared after 1.7 s, and the routing map changed 4.6 s later | `routes --follow` asked for weights only after its look at the cluster, which waited for the slow machine |
| 2, links | At the handover, checkouts had a p99 of 1,016 ms | By reasoning alone: the old leader's `Waiting` came after the request had gone to the new one, and parked it for its lease of a second |
| Any handover | Requests lost 100 ms | A leader is named before its first commit, and says `NotLeader` until then |
| 2, loops | Only the second tier's replica was spared, so the gateways kept their weight | A Cart replica works in short bursts, and gets its core at once: its echoes took 3.0 ms, against 2.2. One of two is not "most" |
| 1 | The p99 was at its limit | The generator gave a gateway of weight 1 a hundredth of *all* requests. HAProxy gives it half as many |

## The rules
None decides an answer.

1. **A second echo passes only through the replica's loop.** It is judged by [the same rules](lag.md#the-rules), in spans of 80 ms and not 250, and own work explains (1 + 2u) × Σw² ÷ T. Either kind convicts.
   A healthy loop answered in 2 ms, and a stuttering one in 4 to 13. The echo through the log keeps its slow pace, so a disk's hiccup still moves nothing.
2. **A busy leader's silence is a hint,** like [a closed link](failover.md#a-leader-that-dies). It must last 250 ms, and eight times the longest gap between that peer's packets in the last 2 to 4 s, and three of the follower's own ticks.
   A member takes one such hint in 30 s. Rivals give way to each other for 700 ms and not 200, since their limits differ.
3. **`Waiting` counts only from a node that knows the term in which the request was last sent.**
4. **A leader that has just been named is asked again after 5 ms,** plus twice the time since then.
5. **Weights are polled on their own thread,** every 50 ms among up to 25 gateways, and up to every 500 ms among more.
6. **A gateway's weight is 50 if just half of its machine's replicas lag.**
7. **A heartbeat whose header says `last_resort` is at best `Slow`.** That is the fix of [bug 2390](bugs/2390-shared-stall-moves-the-leader.md).

## Attacked on paper
| Schedule | What stops it |
| --- | --- |
| All nodes are paused together, and a follower wakes first | The pause is one tick |
| A leader is idle, starved or overloaded, with gaps of 100 ms or more | Eight gaps are longer than the election timeout |
| Some work stalls whoever leads for 400 ms, every few seconds | One hint in 30 s |
| One follower's link loses a segment | The other still hears the leader, and ignores the pre-vote |
| One stall of a second | An unanswered echo is repeated only every 250 ms, and a stopped replica counts no spans |

## Results
These have rules 1 to 4, with the old generator and the old follower of the map.

| | Before | After |
| --- | --- | --- |
| Row 5: a new leader after | 0.99 s | 0.36 s |
| Row 5: the longest stock read and checkout | 2,212 and 2,261 ms, with 811 refused | **446 and 594 ms, with none refused. It passes** |
| Row 1: spared after | Not played | 0.6 s |
| Row 3: p99s | 91, 103, 131, 373 | **72, 80, 88, 205. It passes** |
| Row 2, loops: the leader spared after | 1.6 s | 4.5 s, and the row misses. Its lag is at the threshold |
| Row 4 | 29, 40, 74, 289 | 24, 40, 1,950, 2,015 |

- Row 1 missed, since the computer's own disk stalled for 0.8 s. In other seconds its p99 was 14 to 22 ms, against 11 when healthy.
- **Row 4 says little at this size.** Its machines have one core, which is 97% busy with no fault. A machine was spared after 0.8 to 2.3 s. The replica that then had two groups could not keep up, 2,159 requests were refused, and it was itself spared for 0.6 s.
- In the healthy seconds of rows 1 and 2, none of 1,197 spans accused a replica. None of those runs moved a leader for its lag before its fault.
- **Row 7 was played for the first time, and collapsed:** the median was 1 to 4 s to the end. Each Cart replica used a whole core, where it uses 0.4 at five eighths of that rate when warm. The machines were full, so 0.8 C is beyond their cold capacity.

Four later runs add the new follower of the map, and the last two the new generator. In the three whose maps were read, the gateway lost its weight within 0.75 s.

| Row | Generator | p99s | Healthy | |
| --- | --- | --- | --- | --- |
| 2, links | Old | 13, 63, 64, 71 | 5, 8, 9, 48 | Miss. Checkouts took 254 ms at the handover, and not 1,016 |
| 1 | Old | 8, 14, 15, 62 | 5, 7, 8, 46 | Miss |
| 2, links | New | **7, 11, 11, 55** | 6, 9, 10, 48 | **Pass** |
| 1 | New | 32, 49, 1,974, 2,081 | 9, 14, 16, 68 | Miss, with 1,290 refused while one replica led two groups |

**In that last run two replicas were spared before the fault.** The whole test suite had just begun on the computer's other cores. The first had echoes of 7 to 9 ms for 0.4 s, against 2, which the old rule would have ignored.
Its group went to the second, which then fell 35 ms behind. So a quick verdict can make a passing trouble worse where no peer has time for another group.

## Options
We replayed the recorded spans under other thresholds.

| Option | Why not |
| --- | --- |
| 1.5 times another's lag, and not 2.25 | It would find the busy loops in 0.6 s. But on the saturated machines of row 4 a healthy replica came within one span of being spared, and with a margin of 2 ms one was |
| Only the echo through the loop | Disks with syncs of 10 to 40 ms would go unnoticed |
| A gateway's weight is 1 if half of the replicas lag | One troubled process would cost a cell a third of its gateways |
| A shorter election timeout | It would depose starved and overloaded leaders |

## Wrong guesses
- **That a stutter was found in 1.25 s.** The scripted tests have syncs that take no time.
- **That slow links alone delayed the follower of the map.** The rig's route to the slow machine has no source address, so no *new* connection reaches that machine. The rig is unchanged, since it is only harsher.

## What is left
- Rules 1 to 3 have [since been narrowed](testers-splits-and-silence.md#what-was-fixed). A replica still says that it has time until its grant shrinks, so a quick verdict can overload one that is nearly full.
- No detector was deleted, and one was added. Lag compares, so it cannot replace the late syncs, and it takes too long to replace `lagged_at`.
- A gateway has no evidence of its own, so one that is starved beside prompt replicas keeps at least half of its weight.
- Own work is measured in CPU time. On a machine with no core to spare, a busy leader waits for longer than that explains, and may be spared. That is probably why [`rush`](runs.md) swapped its leaders. It was not run again.
