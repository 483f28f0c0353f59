# Where the other 20 µs are

## The problem
A request cost about 40 µs, although `node` and `data` need [5 µs with warm caches](cheap-requests.md) and bare HTTP/1.1 was thought to need 10. The aim was 320,000 requests a second on 8 cores, which allows 25 µs.

## How it was measured
Every figure is from 8 cores of an AMD EPYC virtual machine (family 25) that ran nothing else, with `up`'s defaults. Each table is from one host, and tables cannot be compared with each other.
A *short* run has 300,000 carts, 3 s of warm-up and 7 s. All are single runs, and no history broke a promise. Threads were timed by `/proc` and sampled by `perf`.

## The budget
The *prototype* is Quillmart written in C++, with three replicas and fsync, and with no failover, checkpoints, repair or flow control. These are short runs, in µs a request.

| | `29adf0e3` at 160,000/s | at 190,000/s | The prototype at 320,000/s |
| --- | --- | --- | --- |
| The kernel, for the threads that serve HTTP | 14.9 | 14.3 | 15.9 |
| Gateways' own code | 8.9 | 8.1 | 3.2, with the next row |
| Storage threads' own code | 11.2 | 10.4 | |
| The kernel, for those | 1.8 | 1.3 | |
| Logs | 2.2 | 1.9 | 3.1 |
| Calls | 1.4 | 1.3 | |
| Checkpoints | 1.6 | 1.8 | |
| Prefaulting | 1.6 | 0.1 | |
| Verdict, and an add's p99 in ms | miss, 59 | miss, 73 | pass, 7.2 |

- **The kernel costs the prototype as much as it costs us.** A request is one read, one write and 2.5 TCP segments in both. Half of the write is the client's receiving it.
- **Turns and wake-ups are not the cause.** Our threads were switched in 18,000 times a second, and the prototype's 49,000.
- **Our own code waits for memory.** One read from a table of 64 KiB, in `Disk::is_durable`, took about 110 ns. Little that a node touched a few milliseconds ago is still in a cache or in the TLB.
- **A short run misses the store's work.** After a minute or so, compaction takes about 3 µs while it runs, and new keys spend 1 µs in the filters of the store's runs.

So the roofline on this host is the prototype's 22 µs, and 320,000/s leaves about 3 µs for all that the prototype lacks.

## What sets the p99
We logged each iteration over 4 ms, with its CPU time. An add waits for about five iterations and a stock read for six, so one long iteration counts several times.
- **Two storage threads on one core.** In the worst seconds their iterations took 15 to 30 ms, for half as much CPU. The three shared three cores, and the kernel seems to have put two together while a compaction had the third.
- **The store's threads kept a core for a whole MiB**, which is about 6 ms, in spite of their low priority.
- **Syncs hardly did.** About 110 took over 8 ms, in 145 s on three nodes.

## What was changed
1. **Group prefetching** (`node/prefetch.rs`). For each 32 messages, one pass for each level of pointers fetches the RPCs, tasks, flows and cached items. Connections are fetched before they are read or answered.
   The allocator's stacks no longer run through the freed blocks. A checkpoint sorts one small table at a time.
2. **A read of the store prefetches every run's filter**, and compares keys' first bytes before the keys.
3. **Each storage thread has cores of its own** under `up`, while the gateways have theirs.
4. **The store writes in bursts of 32 KiB.** A compaction begins at 32 MiB/s, and not 128.
5. **A node with 2 GiB or more logs up to 512 MiB between checkpoints**, and not 256. Its restart may replay twice as much.
6. **A sync that ends during an iteration is acted on in that one.**
7. **A search in a large value fetches 12 pivots at once.**

Change 1 by itself, in short runs at 175,000/s. The first had 1.7 µs of prefaulting, as the first run on each host did.

| | Verdict | Add's median, p99, ms | All, µs | Gateways' code | Storage's code | Checkpoints |
| --- | --- | --- | --- | --- | --- | --- |
| Before | miss | 15, 63 | 42.2 | 8.8 | 10.4 | 1.7 |
| **With prefetching** | pass | 9.0, 17 | 36.5 | 6.7 | 9.8 | 1.1 |
| And thin LTO | miss, narrowly | 9.4, 18 | 37.3 | 7.1 | 9.8 | 0.9 |
| Or fat LTO, with one codegen unit | miss, narrowly | 9.3, 18 | 37.8 | 7.1 | 9.8 | 1.5 |

Change 2 took the functions of a lookup from 1.05 µs a request to 0.44, in profiles on two hosts. Change 7 took a large value's search from 41% of a storage thread's own time to 37%, while `big` carts were filled.
Change 5 and the slower compaction were not measured by themselves.

The rest was switched every 3 s, in shuffled order, within one run of 157 s at 164,000/s with a million carts. Each setting has only seven or eight seconds, and **some met more compaction than others**.
So compare rows whose store's threads were about as busy.

| Setting | Store's threads, µs | A second's p99: median, worst, ms | Iterations over 8 ms: gateways, storage | Kept |
| --- | --- | --- | --- | --- |
| All changes but 3 | 4.0 | 37, 51 | 35, 96 | |
| Bursts of 1 MiB, as before | 4.0 | 27, 39 | 66, 48 | No |
| Without change 6 | 3.8 | 19, 23 | 13, 27 | No |
| 64 requests in an iteration, newest first after 10 ms | 4.2 | 19, 34 | 13, 30 | No |
| A finished sync does not end a sleep | 3.1 | 17, 49 | 20, 31 | No |
| 64 requests in an iteration | 2.6 | 18, 52 | 11, 40 | No |
| Change 3, and spinning in place of sleep | 2.4 | 24, 65 | 187, 35 | No |
| **Change 3** | 1.9 | 15, 20 | 4, 12 | Yes |
| Slices of 0.3 ms for the store's threads | 1.7 | 14, 56 | 26, 59 | No |
| Those threads in `SCHED_IDLE` | 1.4 | 17, 19 | 8, 9 | No: it [starves them](cores.md) |
| Slices of 0.3 ms for gateways | 1.3 | 16, 36 | 12, 16 | No |
| Syncs and proposals 2 ms apart | 1.1 | 14, 71 | 59, 40 | No: it saves only 0.5 µs |

This shows no gain for change 6, and no clear one for 4. In an earlier, overloaded run at 184,000/s, short bursts had the lowest median of 15 settings: 9 ms, against 10 to 148. They also slowed the writes there.

The two changes of [`short-iterations`](saturated-gateways.md#the-cliff) are no better than settings that should change little, so they stay on their branch.

## Where it ended
These runs are of full length, with a million carts, on one host. They are in the order in which they ran.

| | Rate | Verdict | p99 of adds, stock reads, checkouts, ms | CPU µs a request |
| --- | --- | --- | --- | --- |
| `79227f80` | 180,000 | miss | 30, 36, 98 | 41.8 |
| [Redis](redis.md) | 165,000 | miss, very narrowly | 17, 20, 48 | 37.5 |
| **`79227f80`** | 165,000 | pass | 18, 19, 76 | 40.7 |
| `29adf0e3` | 145,000 | miss | 32, 36, 112 | 43.4 |
| **`79227f80`** | 165,000 | pass | 19, 19, 91 | 40.9 |
| **`79227f80`** | 165,000 | pass | 18, 20, 85 | 41.3 |

**So 165,000/s passes, with little to spare. That is level with Redis, and the aim of twice its rate is missed.** `79227f80` also has the second round of [the leaner checkout](lean-checkout.md).

Of its 41 µs, gateways have 13.8 in the kernel and 7.6 in their own code. Storage threads have 2.5 and 11.1. Logs have 2.5, the store 2.0, and calls 1.4. The prototype has 22 in all.
Gateways' own code also cost 7.6 µs in the old commit's run, at its lower rate. So some of what prefetching seemed to gain above was the price of the old commit's queues.

These are short runs on the same host. The first two flatter the new commit, whose longer log put its first checkpoint beyond the run.

| | Verdict | p99 of adds, checkouts, ms | CPU µs a request |
| --- | --- | --- | --- |
| HTTP/2, 16 connections, 280,000/s: `79227f80` | pass | 15, 64 | 22.0 |
| The same: `29adf0e3` | miss | 70, 166 | 23.3 |
| `big`, 30,000/s: `79227f80` | miss | 332, 7,897 | 227 |
| The same: `29adf0e3` | miss | 200, 11,534 | 229 |

In all four, the three storage threads were about 90% busy while the gateways' cores were a quarter idle. `shared` and `cold` were not timed.

## Wrong guesses
- **That link-time optimisation gains 6%.** With prefetching it gained nothing.
- **That a sleeping virtual CPU loses its cache**, so that spinning would be cheaper. A spinning thread leaves the logs and the store no gaps.
- **That fronts would balance the cores.** At 190,000/s, six fronts with two gateways cost 39.5 µs and had a worse p99. Three fronts with five gateways were worse still, since the fronts were saturated.
- **That JSON is most of `big`.** Decoding a cart and writing its JSON are under a tenth of the service's CPU, in a profile at 3,000/s. Our earlier profiles of `big` had caught the generator filling its carts.

## Not built
- **io_uring.** Entering the kernel and polling are about 1 µs of the 14, and the prototype gained nothing by it.
- **Cheaper links on one machine.** Peers' sockets take the storage threads 1.2 µs. Tests cut nodes off with a firewall, which other links would pass.
- **Less compaction.** Eight checkpoints are larger than the level that they are merged into, so their data is soon written again. A tiered store could save 1 to 2 µs in a long run.
- **Fewer steps in a checkout.** Checkouts are 3% of the requests, and by [their own cost](lean-checkout.md) about two fifths of the storage threads' time.
