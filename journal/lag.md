# Lag, and grants that survive a stall

## The problem
With one of three machines stopped for half of the time, in stalls of 10 ms, an add's p99 went from 9 ms to over 1.9 s in six runs of six, while two healthy replicas stood half idle.
On [30 real machines](where-the-time-goes.md), cells refused requests for a minute while they were 36% idle. The causes were our own defences:

- Any iteration over 8 ms cut the grant by up to half, even one that only cleared a stall's backlog. One fell to 32 of 4,096.
- A leader's grant bound its whole shard's merges.
- A node judged itself, by its wait for a core. It could not see a stall that looked like blocking, nor a slow link.
- A read was hedged after 4 ms, however long a round trip took.

## The rules
None decides an answer. A wrong verdict or a wrong window costs only time.

**Windows**
1. A grant shrinks only while the loop has rested for under a tenth of the last 200 ms or more, or after an iteration with over 32 ms of CPU time.
   The first is a leaky bucket, so the shrinking stops at the first rest. A window therefore cannot stay below what keeps its receiver 90% busy, however long the round trip is.
2. A shard's window is the median grant. A leader's grant binds only its own group, unless the shard has no other.
3. A hedge waits for one and a half times the lag of the shard's median replica, from 4 to 100 ms. Hedges have a budget of a tenth of what is answered, and 256 saved up. Settlements have none, nor has a shard with an absent replica.

**Lag**
1. A node is a witness of its own shard, and of each that it talks to with no coordinator. It sends their replicas echoes, which are answered after the log's next sync.
   A round costs 128 packets of other traffic, and there are at most 100 a second. There is no timer, so an idle cluster sends almost none.
2. Every 250 ms it tells each replica by how much its mean wait exceeds another's plus 3 ms, or 2.25 times another's if that is more.
3. It says nothing of the replica on its own machine, which stalls when it does. Between replicas at different distances, it compares only what the waits add to their least.
4. A replica counts an accusation only if the excess is more than its own work explains, which is (1 + 4u) × Σw² ÷ T, for iterations with CPU times w that fill a share u of the span T. Nor does it count one from a node to which it is sending a long message.
5. It is *behind* once five more spans have a majority of accusers than have not. So no single stall of under a second moves anything.
6. It is *spared* if it is behind and the replicas that are behind are a minority. It then gives up its groups and is not read from. That lasts 25 s past the last accusation, doubling at each relapse, and ends at once when a peer is behind.
7. A member that gives way for its lag again within ten minutes first waits 2 s, then 4, and up to 64.
8. A gateway's weight is 1% while most of its machine's replicas are spared, and 50% if one of their peers is absent.

## Attacked on paper
| Schedule | What stops it |
| --- | --- |
| A hot key makes every leader slow in turn | Rule 4, and rule 7 where the leader also lacks a core |
| In three regions, each gateway finds both distant replicas slow | Rule 3 |
| A zone is lost, so each survivor's peer has nobody to compare it with | The peer abstains, and the gateways on the other machine decide |
| Two machines are slow, and the third gets all of the work | Rule 6 |
| Of two that were behind, the last to recover is alone behind for a moment, and is spared for 25 s | Only a fresh accusation at full evidence begins that time |
| A machine is spared wrongly at peak load, and overloads the other two | They fall behind it, which ends its time |
| A gateway with no weight hears nothing, and so never gets it back | A header that says `lags` makes the next round of echoes due |

## What it deleted
`core_wait.rs`, `starvation.rs`, the heartbeat's `Cpu` and `sync_wait`, `is_far_quicker`, `is_spared`, the excused time of an iteration, `SHORTAGE_LASTS`, and the fixed hedge.
That is eight detectors and special cases, against three new ones: lag, the standing queue and the hedges' budget. A replica's iteration makes one system call for this, where it made three.

These stay, although the design listed them:

| What | Why |
| --- | --- |
| The late syncs of `storage/slowness.rs` | `becalm status` reports a slow disk, even when all are slow. Lag is only a comparison |
| `lagged_at` | It steers reads within one hedge of a crash, where a verdict takes over a second |
| The least window after a timeout | Any packet undoes it, and a seed of the simulator collapsed without it |
| The 100 ms before a resend | `is_merely_late_until` already stretches that to twice the newest round trip, and resends take credits |

## What each part did in the simulator's overloads
The first version did well on real processes, and failed six of the 25 tests in `overload.rs`. We put each part behind a switch. The figures are what a surge leaves of the capacity, over four seeds of `seats` and ten of `shop`. Each is one run, and a change of timing moves it by a few points.

| Version | `seats` | `shop` | Also |
| --- | --- | --- | --- |
| Rests alone decide; no leader binds; callers have a floor; work explains 1.5 × Σw² ÷ T | 53% | 49% | Four more tests fail |
| A lone leader binds, and 32 ms of work count as a queue | 64% | 54% | One more fails |
| That, with no floor | | 76% | |
| That, with the floor, but no replica is ever spared | | 79% | |
| That, with the floor, but no echoes | | 82% | |
| That, with the floor, a fixed hedge and no budget | | 57% | |
| **No floor, and work explains 5 × Σw² ÷ T** | 68% | 82% | None fails |
| That, with 16 ms in place of 32 | 68% | 76% | One fails, by a hair |
| That, with 32 ms, but no leader binds | 65% | 76% | Two fail: one client's merges keep a leader too busy to lead |
| The old grant, a lone leader binds, and no echoes, floor or budget | 67% | 77% | |

## Wrong guesses
- **A floor at the caller,** of its recent rate times its shortest round trip plus 8 ms. It kept a receiver overloaded that had asked for less. Rule 1 gives the same floor at the receiver, which knows whether it is idle.
- **That no leader need bind its shard's merges.** A lone leader has far more to do than its followers. A slow one now gives way within two seconds, and a busy one must be able to ask for less.
- **That a loop which rests has no queue.** With iterations of hundreds of milliseconds, a node was 88% busy, and rested only because all of its callers were waiting for it.
- **That an echo waits for one and a half iterations.** It also waits for its sync to be noticed. So saturated leaders were spared in a surge, and their groups moved for nothing.
- The prototype sent echoes every 5 ms, and averaged them with a memory of half a second. One stall of 300 ms then stayed above the margin for 1.35 s, and moved leaders. Spans that vote have no such tail.
- We first compared a replica with the best of the others in the same span. In a scripted cell whose machines all stalled alike, one was then spared. The others' lag is now the greater of this span's and the last few.
  That test's stalls were periodic, and its only gateway was on one of the machines. We changed both at the same time, so the gain of each is not known.
- A leader that was sending a 3 MiB entry over slow links lost its place, since its echoes queued behind that. Hence the second half of rule 4.

## Results
These are single runs of `bench/scorecard.py`, of 12 s, on three machines of two cores with two tiers. The computer was shared and busy, and C was given and not searched for. They are of the first version in the table above,
and the generator did not yet follow weights. No history broke a promise. Figures are p99s in ms, of views, adds, stock reads and checkouts.

| Fault, and rate | Healthy | With the fault | Failed |
| --- | --- | --- | --- |
| One machine stutters, 50,000/s | 10, 13, 16, 44 | 46, 58, 64, 92 | None |
| Two stutter, 35,000/s | | 68, 72, 92, 214 | None |
| One has syncs of 50 ms, 50,000/s | 8, 11, 14, 36 | 8, 12, 20, 68 | None |
| One has 20 ms more on its links, 30,000/s | 8, 11, 13, 30 | 47, 70, 73, 72 | None |

With no weights, a third of the requests still enter at the slow machine, so the first and the last cannot be within 1.5 times the healthy figures.

**With the final rules and with weights,** one stuttering machine at 50,000/s gave **9, 12, 19 and 46 ms** from the third second on, against 7, 10, 12 and 33 when healthy. Nothing failed. The stock read misses the limit of 1.5 times by a millisecond.
The p99 was 32 to 37 ms for the first three seconds. That too is one run, and the healthy figures are lower than above since the generator and the runtime had changed.

With a zone cut off and the generator routing for itself, at 3,600/s, requests that the cut caught took 1 s, and checkouts 5 s. Those are the clients' own timeouts.

## What is left
- A gateway learns that it is slow only from the replicas on its machine. One that has none keeps its weight.
- If two of three machines are slow, neither is relieved, not even the worse.
- `verify/overloads` has not compared this with the build before it, on fresh seeds.
