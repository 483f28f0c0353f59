# 0.6.0 against Redis, and the variants that were tried

## The problem
The aim on 8 cores was 1.4 times the rate of [the Redis peer](redis.md), or about 200,000 requests a second, and 400,000 over HTTP/2.
[Batches](batches.md), [two tiers](two-tiers.md) and [a cheaper checkout](fewer-copies.md) had been measured only on a shared host.
**Both aims are missed, and no rate is claimed: none of three runs of full length passed.** In short runs we are about level with Redis.

Every run here is of `bench/compare.py` or `bench/scorecard.py`, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else, though its host had other tenants. Those on 8 cores have a million carts.
**There were four hosts, so compare only within a section.** No history broke a promise.

## The first runs
These are of `e956e7256`, which has batches and two tiers, but not the cheaper checkout or the new cache. They alternated, and lasted 20 s after 8 of warm-up.

| | Rate | Verdicts | p99 of adds, ms | CPU µs a request | Of that |
| --- | --- | --- | --- | --- | --- |
| `beb76120` | 140,000 | pass, miss, pass | 15.7, 30.5, 10.4 | 46.2, 51.4, 46.4 | |
| `e956e7256` | 140,000 | 3 passes | 10.2, 9.2, 11.1 | 45.0, 42.9, 46.2 | Carts 10.6, checkouts and stock 14.3, gateways 18.4 to 21.0 |
| `e956e7256` | 200,000 | 3 misses | 238, 344, 68 | 37.2, 36.6, 36.0 | 7.5, 10.6, 18.6 |
| Redis | 200,000 | 3 misses | 23.9, 21.4, 27.4 (its overall p99) | 33.8, 32.8, 34.0 | Redis 14.5, gateways 19 |
| `e956e7256`, 16 connections of HTTP/2 | 360,000 | 3 misses | 1,044, 86, 360 | 20.2, 18.8, 20.0 | 5.6, 6.9, 6.3 to 7.6 |

Two things stood out. At 200,000/s our four gateways were 93% busy, where Redis has five. And the second tier took 2.0, 2.1 and 2.5 cores at the three rates, so most of its cost looked fixed, and a slower pace looked like the lever.

One benchmark was lost to Debian's Redis 7.0, which lacks `WAITAOF` and so never became ready. `bench/redis/up` now refuses it.

## Variants, switched within a run
The branch `pace-variants` reads the pace from a file, and its `bench/variants.py` changes that and the division of cores every 3 s, in shuffled order. Only each setting's last 2 s count.
Each run over HTTP/1.1 was at 185,000/s, and had all 30 pairs of these once. The host was of AMD's family 25.

| Pace | Gateways, carts, second tier, in ms | | Division | |
| --- | --- | --- | --- | --- |
| Default | 1, 1 to 2, 1 | | `up`'s | A core for each gateway. Storage threads share the rest, and all other threads run anywhere |
| A | 1, 2, 1, with proposals 3 ms apart | | Off | The other threads keep off the gateways' cores too |
| B | 1, 2, 1.5 | | Free | Nothing is pinned |
| C | 1, 2, 2 | | Gateways | Only they are pinned |
| D | 1.5, 2, 1.5 | | Packed | Each storage thread has one core, filled by their CPU times |
| E | 1, 1.5, 1.5, and a finished sync ends no sleep | | | |

These are the median second's p99s, in ms. Every run missed the limits as a whole.

| Gateways, groups | µs | Default | A | B | C | D | E | `up`'s | Off | Free | Gateways | Packed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4, 3 | 41.0 | 2,073 | 1,942 | 1,933 | 1,974 | 1,514 | 1,581 | 1,995 | 1,933 | 1,958 | 1,569 | 2,056 |
| 5, 3 | 37.6 | 26 | 24 | 21 | 19 | 26 | 21 | **17** | 27 | 21 | 39 | 20 |
| 4, 1 | 37.4 | 63 | 69 | 218 | 536 | 1,929 | 233 | 339 | 48 | 1,917 | 59 | 66 |
| 5, 1 | 38.5 | 28 | 42 | 23 | 55 | 26 | 26 | 51 | 39 | 56 | 22 | 22 |
| 3, 3, over HTTP/2 at 340,000/s | 20.5 | 35 | 26 | 65 | 33 | 18 | 42 | 22 | | 38 | | 34 |
| 4, 3, the same | 20.3 | 61 | 99 | 119 | 341 | 30 | 33 | 44 | | 45 | | 267 |

- **The first run never left its overload,** so it ranks nothing. Once clients retry, four gateways have nothing spare to catch up with.
- **The store's work hides most differences.** In the second run, the worst pace and the worst division were those that met compaction, at 1.3 to 1.4 µs. A setting has only 10 or 12 seconds.
- **A slower pace saves about 1 µs at most.** Without the store's threads, the second run cost 38.0 µs by default, and from 36.4 (C) to 37.2 (D) otherwise. C took a checkout's p99 from 88 ms to 96, where the limit is 100.
- **One group saves about 1 µs in the second tier,** but with five gateways, checkouts' p99 over the run was 2 s, against 178 ms with three groups.
- **Keeping other threads off the gateways' cores saves 1 to 3 µs,** partly because logs that wait for a core sync less often. With five gateways it took a checkout's p99 from 77 ms to 142.
- **Over HTTP/2, three gateways did better than four,** and D was the best pace or nearly so in both runs. That is six seconds in each, and gateways that wait longer cost HTTP/1.1 its p99.

Single plain runs on that host, of 15 s after 6:

| | Rate | p99 of adds, stock reads, checkouts, ms | µs |
| --- | --- | --- | --- |
| Becalm | 185,000 | 103, 98, 130 | 39.0 |
| Redis | 185,000 | 44, 49, 115 | 37.0 |
| Redis over HTTP/2, 3 gateways and 2 shards | 340,000 | No answer | 17.7 |
| The same, with 3 shards | 340,000 | 137, 253, 365 | 19.9 |
| The same, with 2 gateways and 2 shards | 300,000 | 191, 235, 416 | 17.2 |
| Becalm, `checkouts` | 16,000 | 119 for checkouts | 361 |

## Five gateways against four
Five looked best above, so they were tried in plain runs of `3a65164a0`, of 28 s after 8, at 172,000/s. These are in the order in which they ran, on another host of family 25.

| Gateways | Verdict | p99 of adds, stock reads, checkouts, ms | µs |
| --- | --- | --- | --- |
| 4 | miss | 44.0, 45.6, 83 | 40.2 |
| 5 | pass | 15.6, 18.8, 67 | 39.9 |
| 5 | pass | 15.9, 19.2, 66 | 40.0 |
| 4 | pass | 14.7, 15.9, 51 | 39.7 |
| 4 | pass | 14.6, 16.5, 49 | 38.9 |
| 5 | pass | 16.9, 19.7, 68 | 38.4 |
| Redis | miss, very narrowly | 18.9, 20.1, 51 | 37.1 |
| 4, over HTTP/2 at 280,000/s, for 18 s after 6 | pass | 16.1, 17.8, 71 | 21.9 |
| 5, the same | miss | 26.2, 37.4, 142 | 23.0 |

The last run had 60 connections and not 24, since the generator rounds them up, so it overstates the difference.

**`up` keeps four gateways, and every other default.** Five degrade more gently, but they leave the storage threads three cores, and stock reads were then within 1.2 ms of their limit in every run. The limit only moves from one kind of thread to another.
The rule that gives five is the last commit of `pace-variants`. Link-time optimisation was not tried again, since [it gained nothing before](cache-misses.md#wrong-guesses).

## Slow machines
These are single runs of `scorecard.py --rate 300000 --seconds 20`, on the host of the last section. Figures are p99s in ms, of views, adds, stock reads and checkouts. [The rules](lag.md) say what changed.

| Row | Commit | Healthy | With the fault | Verdict |
| --- | --- | --- | --- | --- |
| 1, one machine stutters | `3a65164a0` | 6, 10, 9, 38 | 6, 11, 11, 43 | pass |
| | `beb76120` | 5, 9, 9, 35 | No answer, and 346 for checkouts | miss: 1,802,772 attempts failed |
| 2, busy loops | `3a65164a0` | 6, 10, 9, 38 | 8, 14, 13, 51 | **miss:** 664 attempts failed |
| 2, slow syncs | | 6, 11, 10, 39 | 6, 12, 10, 47 | pass |
| 2, slow links | | 6, 10, 9, 36 | 6, 11, 11, 45 | pass |
| 3, two stutter | | | 58, 68, 78, 172 | pass |
| | `beb76120` | | No answer, and 317 for checkouts | miss: 1,828,648 attempts failed |
| 5, a zone is cut off | `3a65164a0` | 5, 10, 9, 38 | The longest: 1,028, 1,032, 1,925, 5,079 | **miss** |
| 8, a surge of 900,000/s | | | At least 402,000/s were answered, and 0.5% abandoned | pass |

- **The peak was given, and too low.** In the surge the machines answered 1.34 times as much in every second. So each row had more to spare than it is meant to.
- Row 5's longest waits match the clients' own 1 s and 5 s before a retry. With no balancer, nothing sends again what a lost gateway had taken. From 2 s after the cut and the healing, every second was within twice the healthy p99.
- The failures beside busy loops were not traced. Rows 4, 6, 7 and 9 were not run here, nor any through HAProxy.

## Runs of full length
These are of `66c46d70e` with `up`'s defaults, Redis 8.8 and `beb76120`, for 60 s after 30, in the order in which they ran. After a miss, that system's next run was 10,000/s slower.
The host, of family 25, was short of CPU. The last column is how long the machine's 32 virtual CPUs waited for it during the trial. It had been under 6 s in the last three sections.

| | Rate | Verdict | p99 of adds, stock reads, checkouts, ms | µs | Waited, s |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 160,000 | miss | 3,080, 3,080, 3,228 | 42.4 | 287 |
| Redis | 160,000 | miss | 1,819, 1,794, 1,851 | 41.2 | 269 |
| `beb76120` | 120,000 | miss | 25, 18, 91 | 57.7 | 69 |
| 0.6.0 | 150,000 | miss | 33, 35, 74 | 46.6 | 5 |
| Redis | 150,000 | miss | 31, 35, 85 | 43.1 | 21 |
| `beb76120` | 110,000 | **pass** | 12, 10, 50 | 60.6 | 10 |
| 0.6.0 | 140,000 | miss | 46, 47, 77 | 46.9 | 2 |
| Redis | 140,000 | miss | 32, 36, 84 | 43.6 | 35 |

Time ran out before the third run of `beb76120`, and before those over HTTP/2.

**Waiting for the host's CPU does not explain our last two misses,** as it may explain Redis's. Its other tenants' use of caches and disks was not measured. At 140,000/s most seconds had a p99 of 10 to 14 ms, but nearly all from the 50th to the 75th had 25 to 200.
That was not traced. The store's checkpoints and compaction are the first suspect, since they also marked the slow settings above, and a short run meets little of them. Gateways were 75% busy on average.
So it is not shown that 0.6.0 passes a higher rate than `beb76120` at full length, although a request costs it less. Next, log the store's work beside each second's p99 in such a run.

## Wrong guesses
- **That the second tier's cost was mostly its pace.** Halving its turns saved 0.8 µs of 7.8 on its main threads. A busy node's turns already outlast the interval, we think.
- **That a fifth gateway would carry 200,000/s.** At 37 µs that rate needs 7.4 of the 8 cores, however they are divided.
