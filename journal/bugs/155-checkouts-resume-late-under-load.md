# 155. Under load, checkouts could take over 1.5 s to resume after their leader was cut off

## How it showed
The benchmark found it. In `bench/resilience.py 140000 --only leader-cut-off`, checkouts must resume within 1.5 s, which means that nine new ones in ten are within their limit again.
Two of seven runs on a quiet host missed that. The stock's leader was always replaced in time, and no answer was wrong.

| Commit | Checkouts resumed after, s |
| --- | --- |
| `f8dd243`, without the fixes of [91](91-busy-key-stays-in-debt.md) and [92](92-surge-starves-some-requests.md) | 1.87, 1.40, 1.46 |
| `ece06e1` | 1.71 |
| `c9c1790` | 1.49, 1.45, 1.44 |

## Cause
We logged elections, queues and each thread's CPU in six more runs, of which three missed.

| Seconds after the cut | What happened |
| --- | --- |
| 0.9 to 1.0 | The next replica in rank was elected, and took over 2,000 workflows in 10 ms. |
| 1.0 to 1.1 | The gateways heard of it. They had queued 5,000 checkouts. |
| 1.2 to 1.3, and 1.6 in one run | The last of those had been admitted. |
| 1.4 to 1.7 | New checkouts were prompt again. |

**The backlog moved to a queue that was served in order.** The gateways serve a standing queue newest first, so that new requests are on time. But the leader's grant looks only at its own loop, so it admitted them faster than its calling thread
could make their calls. That thread had no connections yet, and was busy or waiting for a core for about half a second. A profile showed only the ordinary cost of connecting, writing and reading. Each new call waited behind all the old ones.
The stock's leader makes no calls, which is why it was never late.

**An election took up to 0.2 s more if the next replica in rank was behind.** Its pre-vote was refused, and the other follower then waited for its own, longer timeout. We saw this only in a scripted cluster.

## Fix
- Calls wait for their thread in the same kind of queue as all other excess work (`server/src/calls/inbox.rs`). It is served in order, or newest first once its oldest has waited 50 ms. A call that has waited 0.9 s goes before all others, and none is dropped.
- A follower that refuses a pre-vote only because its own log is later takes that as a [hint](../failover.md) that the leader has died. It probes the leader, and stands 30 ms later. No timeout has changed.

## Test
`a_new_call_does_not_wait_behind_a_standing_backlog` and `new_calls_cannot_keep_an_old_one_waiting_for_ever` are in `server/src/calls.rs`.
`an_election_does_not_wait_for_another_timeout_because_the_next_in_rank_is_behind` is in `node/tests/protocols/failover.rs`. Each fails without its fix. Only the benchmark shows the whole time.

These runs took turns on one machine. The host kept the cores waiting for longer in the runs without the fixes, which flatters the fixes somewhat.

| Scenario | Checkouts resumed after, s, at `591b265` | With both fixes |
| --- | --- | --- |
| `leader-cut-off` | 1.66, 1.55, 1.40, 1.30 | 1.34, 1.22, 1.21, 1.29 |
| `leader-paused` | 1.37 | 1.21 |
| `leader-killed`, whose limit is 0.3 s | 0.35 | 0.27 |

Four runs with the probes and only the first fix gave 1.22 to 1.39 s, and two between them without it gave 1.32 and 1.49 s. The margin is 0.1 to 0.3 s, so a slower or busier machine can still miss.

## Cost
The backlog takes as long as before, and its oldest calls are now made last. So their workflows keep their holds for up to 0.9 s more. The worst latency of checkouts in the benchmark stayed at 1.9 s.
One `surge` with the fixes and one without both missed on a busy host, as in [153](153-latency-after-a-surge.md), and the one with them was no worse.
