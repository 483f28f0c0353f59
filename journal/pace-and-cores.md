# Who waits for a batch, and who gets a core

**The problem.** The [rewrites](rewrites.md) took a checkout from 24 hops and 8 syncs to 18 and 6, but its median only fell by a fifth.
Every hop still waited for the receiver's batch interval, and every Raft commit for a follower's sync interval as well. Separately, traffic that
is mostly checkouts missed its limits while half of the cores were nearly idle.

**How it was measured.** A scratch build read its constants from a file. Runs lasted 8 to 12 s, on 8 cores of a 32-core EPYC virtual machine. That machine has
fast and slow spells, which last for minutes and do not follow our load: in a slow one everything costs about 15% more. A gateway's CPU a request shows
which a run had (about 14 µs, or 16 and more), so the tables give it, and only runs with like figures compare.

## The pace
Three things changed (`batch_interval.rs`, `sync_interval.rs`, `Node::space_proposals`).

1. **Raft is paced once, at the leader.** It proposes one entry in three intervals. One packet cannot be batched with itself, so however long it is, it no longer
   makes its receiver count as busy. A follower that hears only from its leader therefore syncs at once. Before, the follower's interval, its sync interval and the
   leader's interval were all paid in turn.
2. **A shard's one leader shortens its interval**, to as little as a quarter, while that leaves it idle a quarter of the time. Half of a checkout's hops end at its
   leader. The time is by the wall clock, so waiting for a core counts as being busy, and the interval grows back when cores are short.
3. **The sync interval is one batch interval**, and not two and a half. Spacing the proposals now does most of its work.

At 150,000 requests a second, with all the rewrites unless it says `fbb993e`:

| | gateway, µs | checkout's median, ms | its p99 | checkout and stock, µs | cart, µs |
| --- | --- | --- | --- | --- | --- |
| `fbb993e` | 14.7 | 28.9 | 37 | 11.4 | 6.3 |
| leader idle half of the time, at least a third of the interval | 14.0 | 18.8 | 28 | 12.0 | 6.0 |
| idle a third, proposals at 2.5 intervals | 14.0 | 16.3 | 23 | 13.3 | 5.8 |
| **idle a quarter, at least a quarter, syncs at one interval** | **14.0** | **14.8** | **20** | **13.9** | **6.7** |
| `fbb993e`, in a slow spell | 16.3 to 17.6 | 33.8 to 35.8 | 47 to 55 | 11.8 to 12.5 | 7.1 to 7.2 |
| Raft paced at the leader, and nothing shortened | 17.4 | 28.2 | 45 | 12.1 | 6.8 |
| leader idle half of the time | 18.2 | 28.0 | 39 | 12.7 | 6.9 |
| every storage node at a fixed 0.5 ms | 17.0 | 21.1 | 32 | 14.8 | 9.7 |
| **as kept** | **15.4** | **17.7** | **28** | **14.3** | **7.6** |

**This is a trade.** Half the wait costs the checkout and stock roles a fifth more CPU at this rate, where the aim was to halve that too. We took it because those roles
do not set the passing rate (below), and because the extra goes when the cores fill: at 200,000/s they used 10.1 to 10.4 µs against 9.4 to 9.7. The cheaper variant is `2bc7cff`.

With four groups every replica leads, and shortening all their intervals made those roles 45% dearer than with one. So a shard of several groups keeps the whole
interval. It then cost 11% more CPU than one group, in one run, which missed the limits, and its checkouts took 28 ms and not 17.

## The cores
Each busy gateway used to keep to a core of its own, and every other busy node to the remaining half. A node counted as busy by the bytes that it received. With 60% checkouts
the gateways use a quarter of their cores, yet kept them. At 22,000/s, with three groups, a checkout's p99 was about 200 ms. With the other nodes free to run anywhere it was 150,
and with the gateways free too 28,000/s passed in one run of two.

Under the standard traffic the division still pays: without it the p99 at 170,000/s was 10.8 ms and not 7.9. No node can tell by itself which case it is in, so `up` now decides, by
how busy the gateways are (`launch/src/cores.rs`). That replaces the nodes' `--cores` option and their `affinity.rs`. A node that somebody else restarts runs anywhere.

## What sets the passing rate, and what did not move it
Near the limit there is no stall to find. We logged every iteration over 10 ms in a minute at 210,000/s, and the slow seconds had only gateways with full batches. A gateway's cost a request wanders
between 13 and 18 µs with the host, and at 18 it is saturated. Its clients then fill their pools of connections, which is the p99 of 55 ms that we once took for a timer. If that lasts for
half a second it refuses, and the clients come back after 1 s. That may explain the "stalls of over a second" in [earlier runs](groups.md#what-it-has-gained-so-far), but it is not proved, and those [at 120,000/s](rewrites.md#what-each-gained) came far below the limit. On the
second machine, three of the four that we saw this time came in the one set of runs for which the host reported long waits for its CPUs.

Three quarters of a gateway's time is in the kernel: 50% to send the reply, which on loopback includes the client's receiving it, 11% to read, and 4% to poll. No function of ours is above 3%.
The leaders are as flat. The flow itself is a fifth of a checkout leader's time, and the rest is nine visits to a workflow that has left the CPU's cache. Half of the calls' thread is the kernel.

| Tried | Result |
| --- | --- |
| Five gateways, and three cores for the rest | Missed 260,000/s. The checkout leader waited for a core half of the time, and each gateway's batches were smaller |
| Reno in place of BBR on every socket | No change in CPU, in two pairs of runs |
| The log's and the calls' threads kept off the gateways' cores | One pass and one miss at 200,000/s, as without it |

What is left is fewer system calls for each request, which HTTP/2 gives, and no hop through a gateway, which routing by key gives.

## Where it ended
These are full-length runs of the standard traffic, with a million carts on 8 cores, taken in turn. Each cell is the verdict and the worst p99 in ms, whose limit is 20.

| | `fbb993e` | `dc920d8` |
| --- | --- | --- |
| 180,000/s | miss (45.6), miss (26.8) | miss (23.2), pass (17.0) |
| 200,000/s | miss (37), miss (27) | miss (46) |

Both cost about 35 µs a request, and a view's median was the same. A checkout's was 29 to 31 ms against 39 to 44. **The aim of 1.3 times the old rate is not met.**
