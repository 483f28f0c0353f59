# Cold data

**The problem.** The `cold` traffic has 80% of its visits on stored carts, and ten times as much data as a node's memory budget. We had
no way to send it. Now `bench/compare.py -- --traffic cold` stores 6.3 million carts, which take 1.3 GB on each replica, and gives every node 128 MiB.
The budget follows from `--carts`. It does not limit the system's page cache, which held all the tables in every run here, so **nothing here is about a slow disk**.

**How it was first measured.** The service had 6 cores of 12 that other work kept at a load of 40 to 80. No run passed, not even at 25,000/s, and latencies
mean nothing. So we compared builds *within* one run, by giving each of a shard's three replicas another binary. They see the same writes and the
same noise, though not quite the same share of the reads. Bytes and counts can be trusted more than CPU times.

## What the profile showed
We expected to work on reads, which is where [the last look](fixed-costs.md#data-far-beyond-memory) ended. That had profiled only the node's thread.
**Compaction took over a third of a cart node's CPU**, and the node wrote 1 to 2 KB for each request, of which 47 bytes were its log. There were two causes.

- **The index had eaten the cache.** The library kept every table's whole index in memory, although point reads use our own array. Filters and indexes
  took 33 MiB of the cache's 48, which left 5 MiB for a generation. So checkpoints were frequent and tiny, and more reads went to the store.
- **The levels were sized for a budget of 1 GiB.** Every eight checkpoints, however small, were merged with a second level of 512 MiB.

## What was changed
1. The library's index is partitioned, so only its top level stays in memory. Scans read a partition when they need it, and scrubbing checks them.
   Tables of either kind can be read. One key in twenty is the last of its block, as is every key with a large value. Those were left to the
   library's index, and now are not.
2. Tables are a sixteenth of the budget, between 8 and 64 MiB, and the levels follow. Nothing changes for a budget of 1 GiB or more.
3. A key's block is found by interpolation, since keys begin with a hash.

These are the three replicas in one run of 87 s, with 6.3 million carts and 30,000/s offered. Retries nearly doubled that.

| | index, MiB | checkpoints | reads that found a value in the store | bytes written a request | CPU µs a request: compaction | node's thread | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8e441f3` | 33 | 94 | 1.40 million | 2,198 | 7.6 | 8.5 | 18.3 |
| with the first change | 14 | 53 | 1.16 million | 1,524 | 4.6 | 6.8 | 13.3 |
| **and the second** | **14** | **53** | **1.16 million** | **768** | **2.0** | 8.0 | **11.6** |

While the carts were being stored, the first replica's memory peaked at 155 MiB, which is over its budget, and the others' at 91 and 86. Their CPU was the same
then, and the first wrote a sixth less. We think that its compaction had fallen behind, and so merged more checkpoints at a time.

Whole runs gained less. These are single runs of 50 s at 25,000/s, one after another, with 3.2 million carts and 64 MiB a node. All missed, and none broke a promise.
[The next section](#before-and-after-with-cores-to-itself) repeats them with cores to themselves.

| | CPU µs a request: cart nodes | all nodes | the three cart nodes' peak memory, MiB, against 192 |
| --- | --- | --- | --- |
| `fbb993e` | 43.1 | 102 | 295 |
| `8e441f3` | 45.7 | 100 | 316 |
| **with all three changes** | **41.3** | **93** | **221** |

## Before and after, with cores to itself
`fbb993e` and `6b66502` took turns on 8 cores of a 32-core EPYC virtual machine, with 3.2 million carts and 64 MiB a node. That is half the full size, and the runs
were **shorter than the rules ask**: 10 s of warm-up and 35 s. These are all six at 60,000/s, in the order in which they ran. None broke a promise.

```sh
bench/compare.py --system becalm --carts 3155000 --warm-up 10 --seconds 35 --rate 60000 100000 -- --traffic cold
```

| | verdict | view's median, p99, ms | add's p99 | checkout's median, p99 | CPU µs a request: cart nodes | all nodes | cart nodes' peak MiB, against 192 | waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fbb993e` | miss | 9.3, 129 | 143 | 63, 260 | 68.7 | 121 | 227 | 20 |
| `6b66502` | miss | 4.4, 116 | 167 | 28, 362 | 46.7 | 104 | 169 | 7 |
| `fbb993e` | miss | 5.8, 32 | 43 | 47, 104 | 64.2 | 112 | 204 | 6 |
| `6b66502` | miss | 5.2, 231 | 326 | 33, 578 | 45.7 | 103 | 172 | 314 |
| `fbb993e` | miss | 9.7, 92 | 117 | 66, 223 | 68.3 | 120 | 228 | 2 |
| `6b66502` | **pass** | 4.2, 13 | 14 | 29, 53 | 47.7 | 105 | 158 | 40 |

The last column is how long the virtual CPUs waited for the host's, over both rates, in which they ran for about 2,100 s.

The cart nodes use 32% less CPU and now keep to their budget, and the medians are lower in every run. Storing the carts takes 44 to 48 s, where it took 51 to 64.
**The tail is no better**: two of the new runs have a worse p99 for adds than any old one, and a busy host can explain only one of those. Stock reads kept a p99 under 15 ms
in both, so the stalls are in the cart nodes. We have not found their cause. No rate is claimed for either commit.

Both were overloaded at 100,000/s. A time limit stopped all six of those runs before their histories were checked. In the last seconds that each printed, the old commit answered about 80,000
a second, with a median of 1.2 to 3.3 s. The new one answered about 100,000, with a median of 25 to 140 ms in one run and about 1.1 s in the other two.

## The options for compaction
A scratch test wrote 270 checkpoints of new keys to a store, and then 320 in which 80% of the keys were old. The figures are bytes written for each byte of those 320.
The test ran each compaction at once, so it does not depend on the machine. In brackets is the mean number of runs that a read may have to ask.

| table's size, in checkpoints | levels grow by 10 | by 5 | by 3 | by 10, merging 4 checkpoints at a time and not 8 |
| --- | --- | --- | --- | --- |
| 13, as with 64 MiB tables and a budget of 128 MiB | 16.3 (5.5) | 16.3 (5.5) | 16.3 (5.5) | 18.9 (3.5) |
| 6 | 12.2 (5.5) | 9.6 (6.4) | 11.5 (6.5) | 12.1 (4.5) |
| 3 | **8.7** (6.5) | 10.6 (6.5) | 9.1 (7.3) | 13.9 (4.5) |
| 1.3 | **11.3** (6.5) | 9.1 (7.2) | 12.4 (7.5) | 13.9 (4.5) |
| 0.6 | 11.7 (6.5) | 12.2 (7.5) | 12.9 (8.5) | 13.5 (5.5) |

The chosen size lies between the two in bold. Other ratios gain nothing steady and add runs, so the library's stays.

A store never takes smaller tables than it has. The library will not merge more than 50 tables' worth at once, and reckons that by the new size. By our reading
of its source, a node restarted with a smaller budget could then find no merge to make, and its checkpoints would wait for ever. So an existing store does not gain from the second change.

## The options for reads
Another scratch test read random keys from 2 million, a fifth of them absent, in four runs. The variants took turns, and each figure is the median of 15 turns.

| | µs a read, by binary search | by interpolation | memory, bytes a key |
| --- | --- | --- | --- |
| **blocks of 4 KiB** | 4.20 | **3.64** | 2.1 |
| with a restart point every 4 keys, not 16 | 4.08 | 3.44 | 2.1 |
| blocks of 2 KiB | 3.84 | 3.44 | 2.8 |
| blocks of 1 KiB | 3.97 | 3.54 | 4.1 |

Only interpolation is kept. The others gain about 5% of a read, and writing cost 20 to 37% more CPU with them, in one run each. Smaller blocks also take memory from the cache.
The tables here were of 8 MiB. In one of 64 MiB the guess is further off, so the binary search is needed more often; we did not measure that.

## Not done
- **The filters** take about a tenth of the node's thread, nearly all of it waiting for memory. Asking them for several keys at once would overlap the waits, but the library
  hides their bits, so we would need filters of our own.
- **Mapping the tables into memory** would save the system call and the copy. A disk's error would then be a signal, which the crash tests cannot inject.
- **Every checkpoint writes all the digests of anti-entropy**, which are 2 MiB. With a small budget that is a large part of a checkpoint, and all of one that only reads have caused.
- **A node with under 512 MiB gives freed memory back at once**, and a cart node takes a page fault for every three to five requests.
