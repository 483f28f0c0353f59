# The slow seconds of a long run

## The problem
[Runs of full length](against-redis.md#runs-of-full-length) had missed at 140,000 to 160,000 requests a second, while short ones passed 172,000. Checkpoints and compaction were suspected.

## The trace
`bench/compare.py --timeline 1` prints each second's p99 beside the CPU of each kind of thread, its waits for a core, page faults, the disk's work, and each iteration or sync that stalled.
These two runs are of `49f1eb608` with a line of log added for each stall, one after the other, on 8 cores of a quiet AMD EPYC virtual machine (family 25). They had a million carts, and lasted 60 s after 30. The first ran under `perf`.

| Rate | Verdict | µs a request | Most seconds' p99, ms | The worst seconds' |
| --- | --- | --- | --- | --- |
| 150,000 | miss | 44.7 | 11 to 16 | 377, 365, 52, 46 |
| 160,000 | **pass** | 41.2 | 10 to 13 | 18, 17, 16 |

- **The store did not cause the miss.** In seconds 39 to 42 no checkpoint was being written, no page was faulted in, and syncs were as ever. Gateways had 72 iterations of 8 to 23 ms.
- **A gateway had run out of its core.** At one rate the four took between 265% and 343% of a core, changing from second to second, while the storage threads' share hardly moved. Every second with a p99 over 40 ms was one near 340%, or followed one. What makes the same requests dearer for a while was not found: the host reported no stolen time, so we suspect its other tenants' use of caches or of sibling threads.
- **No compaction ran.** A replica of the carts wrote two checkpoints in 90 s, and one of the second tier wrote one.
- **A checkpoint of the carts took a third of a core for 3 s,** and added 2 to 3 ms to the p99. Up to three overlapped, since replicas that start together differ by only a quarter in when they are due.
- **Every checkpoint ended with a stall of the log, of 14 to 58 ms.** Its thread deleted up to 14 files, with a sync for each, and later filled as many with zeros. In the second tier that took the checkouts' p99 from 50 ms to between 71 and 106, where the limit is 100.
- **Storage threads wait for a core two thirds as long as they run,** and the logs' threads longer than they run. Only 1.2 of the 8 cores are idle.
- **The first run on a machine pays about 0.6 µs for prefaulting,** since the host backs memory lazily. The second paid none.
- A checkpoint of the second tier begins with one iteration of 8 to 17 ms, in which its groups' journals are encoded. That is once a minute, and did not show in any p99, so it stays.

## What was changed
1. **The log keeps as many spare files as it needs between two checkpoints,** so in steady use it deletes and fills none. Those that a purge must delete go one at a time between commits, and the reaper frees their blocks.
2. **A checkpoint is as slow as the node allows.** It is to end when the node is 30% of the way to its next, by its cache or by its log, and within 15 s. The limit was 3 s.
   The node tells the writer how far it is, so a surge speeds the checkpoint up at once. A purge, an image or a recut that waits for it brings back the 3 s.
3. **Taking a new table's checksum rests after each 512 KiB.** It used to read hundreds of megabytes without a pause.
4. **Prefaulting rests after each slow fault,** for as long as that took. It used to make 16 in a row.

| Other option | Why not |
| --- | --- |
| Replicas take turns | It needs messages, and a replica that waits for its turn fills its cache. Three slow checkpoints at once cost little more than one did |
| Only raise the limit of 3 s | After a quiet hour, a surge would fill the cache while the checkpoint dawdled, and writes would be refused |
| `sched_yield` in place of a rest | As we read Linux's scheduler, a thread that yields gives up its whole slice, which at this priority would starve it. It was not tried |

## What it gave
One run each of the new build and then of `49f1eb608`, at 160,000/s for 60 s after 30, on another quiet machine. The new build also has [the cheaper commit](store-costs.md#a-cheaper-commit-with-the-anchors-rule-kept).
**Both missed, and no rate is claimed.** Neither broke a promise. The new build ran first, and paid about 0.7 µs for prefaulting.

| | `49f1eb608` | With these changes |
| --- | --- | --- |
| Adds' p99 over the run, ms | 72 | 79 |
| µs a request, of which gateways | 43.6, 21.3 | 44.1, 21.4 |
| The logs' threads in seconds 26 to 40, when neither was overloaded, % of a core | 69 to 72 | 58 to 61 |
| Checkpoints at their peak in the warm-up, and afterwards, % of a core | 69, 57 | 52, 36 |
| The disk's discards at their peak, MB/s | 181 | 0 |
| Checkouts' p99 in seconds 46 to 56, when the second tier's checkpoints came, ms | 64 to 212 | 74 to 82 |

The changes were not run one by one. The first row of threads is the commit's doing, and is 0.65 µs a request. The discards are the first change's, and the peaks the second's. The last two were not measured.

**Again the gateways made both misses.** For most of the last 34 s of each run they took 340% to 390% of their four cores, and the p99 was from 60 ms to 1.9 s, whether or not a checkpoint was being written.
The old build had such a spell in its first 18 s too, mostly with no work of the store's. In healthy seconds the same traffic took them 280% to 340%. A checkpoint takes up to a tenth of a core from the four, so it can tip one over, but the spells outlast it by far.
So a rate of full length needs gateways with more to spare, and less of [a cliff](saturated-gateways.md#the-cliff).

Two runs of `cold`, one of each build, were lost to a limit of 90 s that was too short for them. So `cold` has been run [only on a shared host](store-costs.md#cold-with-64-mib-a-node).

## Wrong guesses
- **That the store's work made the slow seconds.** It made the checkouts' bad seconds, and no others.
- **That a long run costs 8 µs more than a short one.** The two figures were from different hosts and rates. Checkpoints took 0.8 µs here, and two runs on one host differed by 3.5.
