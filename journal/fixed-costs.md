# What a busy node pays whatever it carries

**The problem.** A busy Raft group cost about 0.6 cores at any load. At 150,000 requests a second, the nine log threads
synced 5,500 times a second between them, and took 12% of the service's CPU. Over half of that was going to sleep, waking,
and notifying the virtual disk. In the leaders, the top two lines of the profile were the allocator and `memmove`.

**How it was measured.** The machine was shared, with a load of 11 to 90 on 32 cores, and two runs of one binary differed by more
than most of the gains below. So a scratch build read its switches from shared memory, and they changed every second *within*
one run. Each figure is the median of 5 to 12 such seconds, in percent of a core, from the kernel's account of each thread. The
service had 8 cores and the standard traffic. CPU figures repeat to about 3%. Latencies mean something only where the
generator's own lag was under a millisecond, as it was in the two tables that give them.

## Fewer syncs, and no wait after one
A node synced at nearly every iteration, and a finished sync then waited for the next. At 180,000/s:

| | log threads | context switches a second | median, ms | p99 | checkouts' p99 |
| --- | --- | --- | --- | --- | --- |
| a sync for each iteration | 70 | 42,900 | 4.0 | 7.7 | 49 |
| one in 2.5 ms | 42 | 27,600 | 4.3 | 8.2 | 55 |
| **and a finished sync ends the node's sleep** | **45** | **29,500** | **4.0** | **7.4** | **46** |
| and 8 Raft entries in flight, not 2 | 46 | 29,700 | 4.0 | 7.2 | 44 |
| or a node that gets few packets does not sleep | 47 | 29,600 | 4.0 | 7.3 | 47 |
| or all nodes sync at the same instants, every 3 ms | 45 | 29,700 | 4.0 | 7.4 | 50 |
| or a node that gets few packets does not sleep, and a leader proposes once in 3 ms | 40 | 27,000 | 3.9 | 7.3 | 47 |

The third is kept (`sync_interval.rs`, `mailbox.rs`). The node's thread holds the batches, and not the log's, so that a sync
begins just after an iteration and is over before the next. What is acknowledged, and after which sync, has not changed. The
interval is a multiple of the batch interval, so it is zero on a quiet node, and there is no new setting.

An interval of 4 ms saved another 2 to 5% of all CPU, in two runs, and added 0.3 ms to the median. We did not take that trade.
Spacing a leader's *proposals* by 3 or 4 ms took another 5 to 13% off the checkout and stock roles, at no cost in latency that we could
see, since every entry costs each replica a message. That belongs in `node`, and is not built.

## The block that was freed last
mimalloc hands out all of a page's free blocks before any that was freed meanwhile, so short-lived values wander over more memory
than the CPU's cache holds. `allocator.rs` puts a stack for each size in front of it, on the node's thread only. At 120,000/s:

| | gateways | cart | checkout | stock | median, ms | checkouts' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| as it was; the roles' figures are for their main threads | 175 | 59 | 54 | 41 | 3.5 | 36 |
| **with the stacks** | **169** | **53** | **51** | **38** | **3.4** | **35** |
| without them, each node on one core | 176 | 57 | 51 | 38 | 3.5 | 39 |
| without them, storage nodes' batch interval at 2 ms | 181 | 49 | 46 | 33 | 4.6 | 57 |

A busier run gave 4 to 5% for storage nodes and nothing for gateways. Stacks for blocks of up to 4 KiB were no better than for 1 KiB.
Arrays in place of linked lists gained 1%, which is noise.

## Data far beyond memory
With 3 million carts and 128 MiB a node, nearly every request reads the store, and a cart node's thread was 80% busy at
120,000/s. About a fifth of that was the library's search of a table's index, and a twentieth its cache of blocks, which hashed keys never
hit. `disk/table_reader.rs` searches a plain array instead, and skips that cache. At 80,000/s the three threads went from 172 to 147, in one run.
It costs 16 bytes for each block of 4 KiB, and more of the library's undocumented items.

What is left is the read from the page cache (23% of the thread) and the filters of up to a dozen runs (10%). The tables were in the
page cache throughout, so this says nothing of a slow disk. [cold.md](cold.md) goes on from here.

## Whole runs, before and after
These alternate `ba87e58` with and without the three changes, for 8 to 12 s each, on the same shared machine. The figures are medians of the runs.

| rate | runs of each | passed: before, after | CPU µs a request | of which checkout and stock | view's median, ms | add's median | checkout's median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000/s | 4 | 4, 4 | 35.1, 31.6 | 13.4, 11.6 | 3.1, 2.7 | 3.8, 4.0 | 28, 30 |
| 150,000/s | 7 | **3, 0** | 29.6, 27.0 | 9.4, 8.5 | 3.7, 3.9 | 4.6, 6.3 | 37, 46 |
| 220,000/s | 3 | 1, 1 | 24.0, 26.0 | 7.8, 7.9 | 3.6, 4.0 | 4.4, 5.5 | 32, 40 |

**They show no gain in the passing rate, and do not rule out a loss.** In most of the misses, other work had taken the cores of a gateway or of the generator.
But at 150,000/s the tail was worse after the changes in most pairs, which the switching within one run did not show. Writes do wait longer. This needs repeating
on a quiet machine. If the loss is real, first try a sync interval of zero, and then the allocator.

## Tried and dropped
| | Result |
| --- | --- |
| The log's and the anchor's writes in one `io_submit` | 145 µs for a commit, not 174, in a small C program. That is now 1% of the service, and the crash tests would have to model it |
| Our own HTTP client for external calls, on hyper's connector | The calls' thread went from 18 to between 12 and 16. 1% of the service is not worth a parser of our own between us and a payment |
| The calls' thread rests for 1 ms between turns | No CPU saved, and 10 ms more for a checkout |
| The log's and the calls' threads keep off the gateways' cores | Gateways waited half as long for a core at 200,000/s, and the p99 fell from 27 to 16 ms. At 130,000/s it rose from 12 to 15. Both runs were noisy |

## Not found, and wrong guesses
- **The stall of adds at a checkpoint.** We logged every slow iteration, write, sync and change of segment through some twenty checkpoints.
  The node's thread never used more than 13 ms of CPU at once. In the long stalls, either every process was slow together, or a gateway had lost its core
  to other work. That needs a quiet machine.
- **Page faults.** With the default budget a leader's thread takes under five a second, until overload makes its memory grow faster than `prefault` runs ahead.
- A p99 that stood at 55 ms looked like a resend timer. No timer fits. Our reading is that one gateway was saturated, and all its connections were waiting.
- Two pools of connections for calls, in the scratch build, took the calls' thread to a whole core. We suspect the search for a free port, which
  slows once half are taken. One leader would get there at about 20,000 calls a second.
