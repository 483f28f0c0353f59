# Fifteen busy processes on eight cores

**The problem.** At 150,000 requests a second the service used 6.8 of 8 cores, yet its median was 7 ms for two hops and a
sync, and every few seconds the p99 went to 30 ms or more. A flat profile said nothing. What did was a log of every turn
and every sync over 6 ms, with the thread's own CPU time beside the wall time, and of every checkpoint and compaction.

All figures are from single runs of 25 to 35 s, on 8 cores of a Xeon virtual machine whose other cores were busy with
builds. The same binary cost between 25 and 30 µs a request from one minute to the next, so small differences here mean
nothing. "p99" is that of stock reads, the worst of the four.

## What the log showed
1. **Turns of 5 to 6 ms of CPU, in nodes with little to do.** We suspected the once-a-second work on floors. It was memory:
   the first touch of a huge page takes **4.3 ms** here, since the host backs memory lazily. A cache that grows by 15 MB/s
   stops its node seven times a second.
2. **Syncs of 10 to 30 ms on all nine nodes** whenever a replica compacted, which the three did together, at full speed.
3. **A checkpoint every 5 s.** The carts in use were about as large as one generation of the cache, so each was written
   out several times in a visit, and read back.
4. **Gateways that were slower with every change of core.** A request is mostly cache misses, in the kernel and in our code.

## Steps
| Tried | Rate | µs a request | p99, ms | Kept |
| --- | --- | --- | --- | --- |
| 6 gateways, 1 GiB a node, nothing else | 220,000 | 34 | 177 | |
| 3 GiB a node | 220,000 | 29 | 23 | Yes, where the machine has it |
| and 4 gateways | 220,000 | 27 | 16 | Yes |
| the same | 240,000 | 31 | 901 | |
| **each gateway on a core of its own** | 240,000 | 26 | 17 | Yes |
| and the other nodes' main threads kept off those cores | 240,000 | 25 | 13 | Yes |
| a pace of 1.5 ms for gateways and cart nodes | 240,000 | 29 | 121 | No |
| 5 gateways, with 3 cores for the rest | 250,000 | 25 | 19, but checkouts 108 | No |
| `codegen-units = 1`; and with fat LTO | 220,000 | 29; no change in the profile | 25 | No: the time is misses, not instructions |
| no huge pages | 220,000 | 35, against 34 | collapsed | No |

With all of that in place, at 220,000/s, each of these was run twice in turn:

| | p99, ms | checkouts' p99 |
| --- | --- | --- |
| **as kept** | **9.8, 10.6** | **45, 53** |
| background threads in `SCHED_IDLE`, not niced | 12.3, 13.2 | 60, 56 |
| without asking for short slices | 16.3, 1,081 | 66, 1,114 |
| without touching memory ahead | 14.0, 14.6 | 101, 83 |

- **Slices** (`os::schedule`). Threads that others wait for ask for 0.3 ms, and checkpoints and compaction for 20 ms. Linux
  then lets the first kind in at once. Short slices for gateways too showed no gain. `SCHED_IDLE` also starves a
  checkpoint on a full machine, which ends in refusals.
- **Memory ahead** (`headroom.rs`). A background thread allocates 64 MiB, touches it and frees it, whenever 4 MiB have come
  in. The allocator keeps it. An idle node never does this.
- **Cores** (`cores.rs`). A node keeps to its cores only while it is busy, so that two clusters on one machine, or a test
  suite, do not pile up on the first few. Logs, calls and the store run anywhere, and fill the gaps.
- **The store works as slowly as it can** (`disk/throttle.rs`). A checkpoint takes a third of the time that it took to
  gather, and compaction speeds up only as checkpoints pile up. Its tables went from 16 to 64 MiB: the second level had
  been a third the size of the first, so everything was written once more for nothing. Not measured by itself.

**What it costs.** Four gateways have less to spare than six when one dies: at 154,000/s its neighbour got its whole share, and
the p99 was 39 ms until it was back. And the nodes hold about 5 GiB under load, not 2.8.

A larger cache also puts work off, which flatters a short run. The five-minute runs in [bench/](../bench/README.md) include it.

## Wrong guesses
- Earlier we chose six gateways over four, because "a thread that needs a whole core falls behind as soon as it shares
  it". True; the better conclusion was not to share it.
- We blamed checkpoints for all the spikes. Half were page faults.
- The thread that touches memory made the first second of every run take 150 ms. It had made the gateway a process with
  two threads, and Linux then waits out a grace period whenever the table of open files doubles. The table is now grown at
  the start.
- Timers were fired at the end of a turn, by the clock of that moment. After a long turn, reads whose second answer was
  lying in a socket were sent to the third replica, which made the next turn longer. They are now fired as of when the
  sockets were read. We found that by reading, and did not measure it alone.
