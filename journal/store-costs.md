# The cost of the store and of the log

## The problem
Once a run is long, the store adds 4 to 5 µs to a request, and it is two fifths of a `cold` one. The logs take 4.5 µs, where a floor written by hand takes 2.6.
In a profile of `cold` with 256 MiB a node, storage nodes spent 21% of their time on reads of the store, 15% on compaction, 7% on checkpoints and 5% on the log.

## Rooflines
The limits are reasoned. A wait for memory is taken as 100 ns, and ten can overlap.

| Work | The least that it needs | What stands in the way |
| --- | --- | --- |
| A cached key | Three waits for memory, which overlap across 32 rows: 30 ns | Little. See [the cache](cache.md), which also spares the most reads |
| A new key | Two bits of each of about 12 filters: 0.25 µs | The number of runs. One filter for all the first level would need its keys' hashes in memory |
| A stored key | That, a system call, and a copy and a checksum of 4 KiB from memory: 1.2 µs | The block's size. [Smaller ones](cold-reads.md) take memory from the cache |
| Writing an entry once | 200 bytes through the page cache: 0.15 µs | The library allocates, counts references and hashes three times, and takes 0.5 to 1 µs. Its tables cannot be registered from outside a flush |
| Compaction | Each entry about three times, with tiers | The library has only levels, and a strategy cannot be written outside it |
| A commit | One write and one flush: 90 µs here | The anchor is a second write, [on purpose](anchor.md) |

## What was changed
1. **Probes of 32 keys at a time,** into one buffer that stays in the CPU's cache. The library allocated 4 KiB of cold memory for each read.
2. **A block is found by interpolation within its key's space.** Every checkpoint has a few keys at each end of the order, so in the first level interpolation had always failed.
3. **A store of over 64 MiB merges its first level at 16 tables,** and not 8.
4. **A checkpoint leaves out the parts of the digests that have not changed.** Keys are hashed, so a few hundred writes change all 64 parts. It spares 2 MiB a checkpoint only where lattices are idle.
5. **Filters are asked a bit at a time for all keys and runs,** so that the waits overlap. After the third change they were the largest item of the loop.

The three replicas of a shard ran one build each, in one run of 40 s on a shared host: 100,000/s of `cold` views, adds and removals, with 2 million carts and 256 MiB a node.
The first change is in all three, and was not measured alone.

| CPU µs a request, for one replica | The loop | Checkpoints | Compaction and deleting |
| --- | --- | --- | --- |
| With the new cache | 4.40 | 0.75 | 1.48 |
| And 2 and 3 | 4.40 | 0.82 | 0.78 |
| And 4 | 4.41 | 0.76 | 0.56 |

So compaction is about halved, and the second change pays for the filters of the added runs. The last two rows differ by where the run cut their compactions, and not by the digests.
Some of that run's seconds had a p99 over 100 ms. The host was at a load of 90, so it cannot say whether compaction caused any.

## The log
A small C program took turns at each way of making a commit of 8 KiB, 600 times, on the same busy host. These are medians.

| | CPU, µs | Latency, µs |
| --- | --- | --- |
| As it was | 158 | 786 |
| Without deleting an operator's word first. Not kept, since one may be given at any time | 140 | 737 |
| That, with both writes in one `io_submit` | 112 | 583 |
| One write and a flush, with no anchor | 90 | 546 |

So sending the log's write and the anchor's together saves about 28 µs of a commit's 158, which is 0.6 to 0.8 µs a request, and a fifth of its latency. It was built, and the crash tests passed with it.
**It was then reverted.** A process that has made such a call takes 70 to 100 ms longer to die, in six trials of six, and its sockets stay open meanwhile. That would delay every failover after a crash.
The commit is "Send the log's write and the anchor's to the device together". It would suit a tier with no groups, whose callers do not wait to learn of a death.

It has since come back for such a tier, as the next section says. The rest of the gap to the floor is the number of logs: two tiers have six, and the floor three.

## A cheaper commit, with the anchor's rule kept
In [a long run](slow-seconds.md) the six logs took 4.4 µs a request. About half of that was entering the hypervisor and switching threads, and 7% was copying.
Another small C program took turns at each way of making a commit of 12 KiB, 500 times, on a host at a load of 70. These are medians of CPU time.

| | µs | Kept |
| --- | --- | --- |
| As it was | 167 | |
| With no system call for the memory anchor or the operator's word | 146 | Yes |
| With `access` for the word, in place of `unlink` | 162 | No |
| With `fstat` of a file in its place. The rows below have this too | 182 | No |
| Both writes in one `io_submit` | 156 | For a tier with no groups |
| Both in one `io_uring_enter` | 156 | No |
| The log's write with `RWF_DSYNC`, and no `fdatasync` | 185 | No |
| No write of the anchor | 137 | No |

1. **The memory anchor is mapped.** A commit changes one number at a time, so each change is one store, which a kill cannot tear. Any other change, and one in each second, is still a write.
2. **A busy node deletes the operator's word every 20 ms,** and not at every commit. The rule is still that a word does not outlast an acknowledged write which follows it.
   The node decides after its write, and before the acknowledgement. If it deletes nothing, that write ended within 20 ms of a deletion from before the word. `prepare --moved` waits for as long, reads the anchor again, and takes its word back if that has changed.
   A `prepare` that is killed in that wait leaves its word until the node's next deletion.
3. **A replica with no groups and no public port sends both writes in one call.** Its death starts no election, so 0.1 s more to die costs only some hedged reads.
4. **A batch is copied once less.**

**`io_uring` was turned down on paper.** A killed process need not wait for its writes, so an old anchor could land after the next process had begun. `io_submit` makes the exit wait, which is also why that is slow.

**Two designs have one write for a commit, and both weaken a promise.** With one write, a last record that has rotted or was rolled back looks just like one that a power cut tore.

| Design | What it loses |
| --- | --- |
| The anchor on the disk lags, and the memory anchor has the rest | After a boot, a log that lacks its last acknowledged writes passes for whole |
| The anchor carries several commits, and the log is written for each few | The data folder alone lacks acknowledged writes, even after a mere kill. It also writes more bytes |

Either would save at most a quarter of a commit, or 1 µs a request.

A wrong guess: that `fstat` would be cheaper than `unlink`. We think that looking at a file's times makes Linux give the next write a finer one, after which the log's and the anchor's times change at every commit too.

## `cold`, with 64 MiB a node
This is one run of `49f1eb608` under `perf`, on a shared host that overloaded it: 80,000/s, with 3.15 million carts. The figures are µs a request, for the three replicas of the carts.

| | µs | Of that |
| --- | --- | --- |
| The loops | 21.4 | The kernel's reads of blocks about 6.5, filters 1.4, finding the block and its file 1.8, its checksum and entries 1.3, eviction 1.3 |
| Compaction and deleting | 10.7 | No function has a tenth. The store wrote about 13 times what it was given |
| Checkpoints | 2.9 | The digests are about two fifths of their bytes |
| The logs | 1.2 | |

Four small things were changed, and the run was repeated. The host was calmer then, and the gateways, whose code was the same, took 11% less. So only a function's own figure says anything, and only if it moved by more than that.

| Change | That work's µs, before and after | Kept |
| --- | --- | --- |
| Eviction prefetches three tables ahead | 1.34, 0.70 | Yes |
| A table remembers its open file | 0.44, under 0.15 | Yes |
| A filter's bit takes one division, and not two | 1.40, 1.29 | Yes, though it shows no gain |
| A block's keys are compared as slices | 0.24, 0.50 | No: a call of `memcmp` costs more than the loop, which ends at the first bytes |

The three replicas took 36.4 µs and then 34.1. Both runs missed, with a p99 of 934 ms and of 76, and neither broke a promise.
**Compaction is the largest single item, and is still uneven:** the three replicas together took between 50% and 143% of a core.

## Not done
Tiers were worked out on paper for that run. They would write each entry about five times, and save about 4.5 µs of 80. The library can merge only two whole levels at a time, which comes to seven times.
Several runs in one level would do better, but an earlier build of this format would then compact them in the wrong order.

No new disk format was tried. What it could gain is in the last column of the rooflines: tiers, and tables that we write ourselves.
