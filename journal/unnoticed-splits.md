# Why splits refused requests

Row 10 of `bench/scorecard.py` [had refused 705,770 attempts](rates-of-0.6.0.md#the-scorecard): 304,000 at the first switch, and up to 18,300 a second long after it.
[Requests already waited unsent](short-switches.md) through a switch. This entry traces the rest. No rule of [the model](resharding.md) changed.

## The causes
The row was played on a shared, busy host, with each process's CPU sampled every second and `perf` on one machine.

**1. Four shards cost twice what one does.** That was the lasting refusals. On machines of two cores at 110,000 requests a second, a cart took 43% of a core, and its four heirs 88%.
Each heir synced about 500 times a second, where their source had synced 650 times. The machines were then full, and the one node of the other tier got a third of a core where it needed half. So checkouts were refused until the next split.
A node also judges how busy it is by its packets. Saturated senders send few and large ones, so each heir took itself for quiet, and did not batch at all.

**2. The rounds of the copy hardly converged,** so the last one left seconds of changes to be copied in the pause. That is why the finish grew with the load.

| In a round | What it cost |
| --- | --- |
| The source's checkpoint | It was spread over 30% of the time since the last one, on a thread of low priority. So was the pinning of its image, even in the pause. |
| The agent's copy | About 8 µs a key, of which over half read the key's old value, only to take its digest out of a sum. A merge copied all sources on one thread. |
| The planner | Its surveys, the tending and their TLS took 7% of a machine. |
| The row itself | It ran the agents in the generator's session. Linux shares cores between sessions, so an agent got a small part of a node's share. |

**3. After 1.5 s, whatever still waited for an heir went to its window's queue.** That serves the newest first, and refuses what has waited for 0.9 s, though the heirs had time for all.

**4. Heirs are cold.** Reads of the store were a third to a half of their CPU in the first two seconds.

## What changed
- **A crowded machine batches more** (`server/batch_interval.rs`). Its *crowding* is how many times as many replicas it has as suit its cores, up to 4. A busy replica's interval then stretches by that many milliseconds, and a gateway's by half as many.
  Packets are counted against the stretched interval. A machine with the usual layout, or whose cores are not given, is as before.
- **A checkpoint that a copy waits for is written at once,** at the usual priority, and does not start a compaction until half of the slack is gone. Images are pinned at the usual priority too.
- **The agent remembers the digests of the keys that it has just copied** (`image/recent_digests.rs`), in at most 96 MB for each heir, and probes for the other old values in groups.
- **A merge copies each source on its own thread,** into one run of tables. So is the tail copied, but for its long keys and values.
- **The line for an heir lasts until it is worked off** (`caller/switches.rs`), now for leaders too. It ends if its oldest has waited for 1.5 s, and after 15 s in any case.
- **The heir of a merge preloads its newest tables** on four threads (`disk/preload.rs`).
- **The tier with more groups is merged first,** since that frees the most CPU for the other's copy.
- **Nodes are started with `posix_spawn`.** Four heirs start within 15 to 32 ms, where `fork` took 60 to 135.
- **The planner polls at an eighth of the round's age,** from 25 to 250 ms, and the tending rests during a copy.

## On paper
| Attack | Why it does no harm |
| --- | --- |
| A preloaded key has changed, been written by a checkpoint and been evicted | Entries name their checkpoint, and none is taken once a later one has begun. Until then every changed key is in the cache, and is left alone. |
| A newer table has deleted the key, or an older one has it | The scan merges all tables from one position on, and passes on no empty value. |
| A remembered digest is out of date | Every change to a lattice's key passes through its source's table of digests, which replaces or drops the entry. A long key is never remembered, since its deletion does not name it. |
| Two keys share a slot | It has a fingerprint of 127 bits, under a random seed. |
| A value with parts is replaced in the tail | No new table is visible until all lanes have read their old values. New heads stay in the tail, and are counted after their parts. |
| The agent dies between the tail's tables and the rest | An unfinished heir is begun again, as before. |
| A copy goes on for ever, and compaction never runs | It is started when 8 more runs than usual have piled up, and by any ordinary checkpoint. |
| The heirs are truly overloaded, or die | The line ends within 1.5 s of its oldest entry, which is within a request's 1.8 s. |

## What each gained
These are single runs. The host's speed varied by 15% between them, and it backs memory lazily, which was a quarter of the copy's CPU. The histories that were checked were clean.

| Build | Cores, requests a second | Rounds of the carts' split | Its finish, ms | Refused afterwards |
| --- | --- | --- | --- | --- |
| Before | 2, 120,000 | 13, the last of 3.8 s | 2,785 | 228,826 |
| Agents in their own sessions | 2, 110,000 | 8, the last of 0.7 s | 830 | 292,115, at up to 14,700 a second for 35 s |
| Urgent checkpoints, digests, the line, `posix_spawn`, less polling | 2, 110,000 | 4, the last of 0.5 s | 452 | 26,005, and four shards of each tier then served only 70,000 a second |
| Crowding | 4, 220,000 | 5, the last of 0.4 s | 465 | None through both splits. The carts' merge finished in 1,336 ms, and over 110,000 were refused |
| Lanes, and warming in the pause | 4, 230,000 | 5, the last of 0.27 s | 384 | None through both splits. The merge finished in 886 ms, and 337,845 were refused |
| Preloading, and the other order of merges | 4, 230,000 | 5, the last of 0.36 s | 437 | None through both splits. The merge finished in 783 ms, and 250,545 were refused |

With crowding, four cart heirs synced 200 times a second each, and took 90% of a core for twice the traffic that had cost them 88%.
After the carts' merge, the cluster served 119,000, 144,000 and 149,000 in its first three seconds without preloading, and 107,000, 187,000 and 191,000 with it.

## The row on a quiet machine
**It still misses: 695,659 attempts were refused, against 705,770 before.** This is one run with `--rate 479520 --carts 2000000`, of all the changes above, before joint reads and queued rows were merged.

| | Before | Now |
| --- | --- | --- |
| Refused while growing | 304,000 at the first switch, and up to 18,300 a second afterwards | None. The slowest seconds had 200 to 860 ms |
| Grown, and shrunk | At 62 s, and at 142 | At 34 s, and at 87 |
| The two splits, ms | 1,572 and 1,102 | 96+413+73 and 129+285+76+268 |
| The two merges, ms | 292 and 257, with no traffic left | 131+414+86+168 and 113+659+92, under load |

So all of the refusals now come from the merges. They began at 43 s, when the second tier's leaders stepped down, as they do for its vote. Then 5,000 to 18,000 were refused a second until 55 s, and fewer until 75 s.
Another 570,000 were refused in seconds 78 and 79, about when the carts switched. That run was not traced.
On the busy host, the second tier's one heir had been short of its share of a core while the carts were copied. **So to merge that tier first may be the wrong order,** which was not compared on a quiet machine.

A last run of the merged tree, on machines of two cores at 60,000 a second, had a clean history and refused 1,123 attempts. Its cores were over 90% busy from the start, the generator's too, so its times say little.

## Wrong guesses
- **That cold heirs, or the next recut's copy, caused the lasting refusals.** They went on for 30 s after the reads had fallen to their usual rate, while the agent took a tenth of a core.
- **That it was enough to stretch the interval.** The first try multiplied it by the crowding, and changed nothing: the heirs seemed quiet, so they multiplied zero.
- **That the heirs of a split should be warm.** To load 130,000 keys before they served added 80 to 160 ms to the pause. On other threads it cost a machine 350 ms of CPU while they started, and saved about as much. The longest wait was 750 ms with no warming, 750 with the first way, and 1,070 with the second, in a slower hour.
- **That two cores for each machine would do for tracing.** Eight replicas' fixed costs do not shrink with the rate, so that is far harsher than the row.

## What is left
A view or an add still waits for about 750 ms at a split: 165 ms for the sources' tails, 220 to finish the heirs, 130 to 220 to start them, and the rest until they have passed their probation and worked off the first requests.
Heirs are not started before the switch. That would save only the start, since [probation must follow the switch](resharding.md#the-rules), and a node would have to open its store after its ports.

The heir of a merge has one thread, which is about two thirds busy once it is warm. If its pause is over a second, it does not catch up before requests time out.
