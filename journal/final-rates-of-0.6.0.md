# The final rates of 0.6.0, and other traffic

## The problem
[The last claim](rates-of-0.6.0.md) was 160,000 requests a second, which was not the ceiling, and no other traffic had been compared with `beb76120`. Since then came [cures for backlogs](backlogs.md), [joint reads](joint-reads.md), [quicker verdicts](avoiding-sooner.md) and [quieter splits](unnoticed-splits.md).
**8 cores pass 170,000 requests a second in three runs of three. Of fifteen rows of the scorecard, five pass one short run.** No history below broke a promise.

Each section had a fresh virtual machine with 32 cores of an AMD EPYC (family 25) and a real disk, which ran nothing else. 60 GiB were written and freed first. Its host had other tenants, so compare only within a section.
*Stolen* is the seconds that the host took from the 32 virtual CPUs during a run, by `/proc/stat`. P99s are in ms, of views, adds, stock reads and checkouts. No run is left out.

Short runs used the parts of `bench/compare.py`, on 8 cores, but tried rising rates on one filled service until one missed. So a later rate met a larger store.

## Other traffic, before those changes
These are `65d851eb` and `beb76120`, for 9 s after 4. `perf` sampled 3 s of each. `big` had 200,000 carts, `cold` 3,155,000 with 64 MiB a node, and the others 400,000.

| Traffic | Commit | Rate | Verdict | p99s | µs a request | Stolen |
| --- | --- | --- | --- | --- | --- | --- |
| `big` | `65d851eb` | 12,000 | pass | 5, 8, 8, 27 | 317 | 0 |
| | | 16,000 | pass | 6, 9, 9, 33 | 268 | 0 |
| | | 21,000 | pass | 14, 18, 12, 49 | 252 | 0 |
| | `beb76120` | 12,000 | pass | 6, 9, 7, 30 | 384 | 0 |
| | | 16,000 | pass | 7, 11, 9, 49 | 326 | 0 |
| | | 21,000 | miss | 15, 20, 13, 319 | 313 | 1 |
| `cold` | `65d851eb` | 60,000 | miss | 14, 22, 13, 65 | 103 | 1 |
| | `beb76120` | 60,000 | miss | 2,040, 2,073, 176, 6,193 | 116 | 18 |
| `shared` | `65d851eb` | 130,000 | pass | 7, 10, 11, 53 | 44.5 | 0 |
| | | 160,000 | miss | 506, 725, 485, 528 | 44.4 | 19 |
| | `beb76120` | 130,000 | miss | 2,228, 2,245, 2,212, 2,294 | 52.1 | 43 |
| `hot` | `65d851eb` | 14,000 | pass | Checkouts: 60 | 328 | 2 |
| | | 18,000 | miss | 213 | 266 | 17 |
| | `beb76120` | 14,000 | miss | 6,717 | 241 | 4 |
| `flash` | `65d851eb` | 150,000 | miss | 30, 37, 39, 87 | 45.8 | 13 |
| | `beb76120` | 150,000 | miss | 1,942, 1,950, 1,950, 2,015 | 46.0 | 23 |
| `slow-provider` | `65d851eb` | 80,000 | pass | 10, 16, 16, 81 | 71.6 | 61 |
| | | 130,000 | miss | 232, 240, 245, 315 | 53.4 | 58 |
| | `beb76120` | 80,000 | miss | 15, 25, 18, 81 | 78.4 | 68 |

The host was starved from the second run of `cold` on, so only `big` ranks the two. The profiles of `65d851eb` gave these shares of the service's samples:
- **`big`:** storage threads take 51%, in `partition_point` (5.1), `memcmp` (5.1), `Generation::locate` (4.3), `SmallVec::extend` (4.0), `memmove` (4.0), `Item::splice` (2.7) and `Repair::changed` (2.3). The threads that hold them are the carts', so these are the large values' rows, and not the checkouts, as we first guessed. The 3 s held almost none of the second tier, which took 92 µs a request over the run.
- **`cold`:** compaction takes 17% and checkpoints 4. The carts' threads take 25, of which 10 are in the kernel, mostly reading the page cache.
- **`hot`:** the second tier takes 42%, and logs 11. Only `memmove` (4.0) is over 2%. Carts cost 68 µs a checkout, against 32 in `beb76120`, whose overload may flatter it.
- **`shared` and `slow-provider`:** gateways take 45%, two thirds of it in the kernel, with no function over 3%.

## What each change gained alone
These are of the standard traffic, with 600,000 carts, for 15 s after 5, in the order in which they ran.

| Build, on `65d851eb` | Rate | Verdict | p99s | µs | Stolen |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 180,000 | pass | 9.7, 14.2, 15.3, 56 | 35.3 | 0 |
| | 190,000 | miss | No answer | 37.5 | 102 |
| The cures for backlogs | 180,000 | miss | 17, 27, 34, 122 | 39.1 | 52 |
| | 190,000 | miss | 59, 78, 92, 270 | 38.6 | 27 |
| Joint reads | 180,000 | miss | 55, 62, 57, 107 | 33.2 | 8 |
| | 190,000 | miss | 55, 61, 56, 100 | 34.9 | 0 |
| The cures, with the send thread at a low priority | 180,000 | pass | 7.0, 10.9, 12.9, 58 | 34.7 | 0 |
| | 190,000 | miss | 12.5, 18.7, 20.6, 68 | 35.6 | 0 |
| The cures | 170,000 | pass | 5.8, 9.2, 11.1, 55 | 35.5 | 0 |
| | 180,000 | pass | 7.2, 11.5, 13.1, 63 | 36.1 | 0 |
| Joint reads | 170,000 | pass | 8.1, 12.2, 9.5, 58 | 39.1 | 0 |
| | 180,000 | miss | 2,097, 2,097, 2,089, 2,146 | 39.7 | 30 |
| Unchanged | 170,000 | miss | 1,933, 1,942, 1,942, 1,991 | 42.2 | 17 |
| The cures, with five gateways | 190,000 | miss | 34, 59, 117, 350 | 38.9 | 21 |
| | 200,000 | miss | 92, 115, 183, 457 | 37.3 | 12 |
| The cures, at a low priority | 190,000 | miss | 954, 958, 963, 1,028 | 39.1 | 27 |
| The cures | 190,000 | pass | 8.1, 12.6, 15.7, 69 | 34.5 | 0 |
| | 200,000 | miss | 1,573, 1,589, 1,606, 1,663 | 36.2 | 46 |
| The cures, under `perf` | 180,000 | miss | 16, 26, 41, 138 | 37.9 | 16 |

- **Every run from which 12 s or more were stolen missed,** whichever the build. The cures mostly missed by tens of milliseconds, and the others by seconds.
- **The cures alone** passed 190,000 once, which nothing else did. They save no CPU that these runs can show.
- **Joint reads alone** raised no rate. They took a stock read's p99 from about 1 ms above an add's to 3 below.
- With the cures alone, row 9 of the scorecard missed with 852, 864, 831, 918, where it had had no answer. Row 8 missed by one second of 111 ms, and answered at least 0.92 of the peak.

On the next host, from which nothing was stolen, **both together** passed 190,000 (6.5, 10.5, 8.1, 60 at 33.0 µs) and 200,000 (8.5, 13.3, 10.5, 71 at 34.4 µs). Redis passed 170,000 there (18.4, 17.8, 17.5, 45 at 36.1 µs).
A run at 100,000 that killed one node of the second tier and paused another was clean, and missed with 4.6, 8.7, 598, 938.

That host also played `scorecard.py --rate 479520 --seconds 12`, on `65d851eb` with one change each:

| Change | Row | With the fault | Healthy | Verdict, and the same row [before](rates-of-0.6.0.md#the-scorecard) |
| --- | --- | --- | --- | --- |
| Quicker verdicts | 1 | 8, 14, 13, 70 | 6, 11, 9, 56 | Pass; a narrow miss |
| | 2, busy loops | 10, 17, 19, 81 | 6, 10, 9, 54 | Miss; 15, 23, 21, 74 |
| | 2, slow links | 8, 14, 13, 71 | 6, 10, 9, 53 | Pass; 45, 69, 71, 99 |
| | 3 | 118, 126, 191, 422 | | Miss, and **worse** than 90, 91, 107, 322. Verdicts came and went |
| | 4 | 9, 14, 26, 108 | 6, 9, 10, 52 | Miss; 57, 57, 210, 434 |
| Quieter splits | 10, with 2 million carts | 3,981, 3,080, 3,850, 3,162 | | Miss. The splits refused nothing, and the merges 695,659 attempts; 705,770 in all |

Row 5 did not start, since the machine lacked nftables.

## Runs of full length on a busy host
These are `3685d63a`, which has all four changes, Redis 8 from conda-forge, and `beb76120` with its defaults. Short runs lasted 10 s after 4, with 500,000 carts. Full ones are `bench/compare.py`, for 60 s after 30 with a million.
After a full run missed, that system's next was 10,000/s slower.

| | Length | Rate | Verdict | p99s | µs | Stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | Short | 200,000 | miss | 107, 117, 114, 266 | 37.0 | 20 |
| Redis | Short | 170,000 | pass | 16.9, 16.3, 16.6, 43 | 35.5 | 0 |
| Redis | Short | 180,000 | miss | 17.8, 17.3, 20.1, 50 | 34.2 | 0 |
| `beb76120` | Short | 145,000 | pass | 6.2, 9.9, 8.4, 39 | 43.7 | 0 |
| `beb76120` | Short | 155,000 | miss | 30, 36, 34, 61 | 46.0 | 1 |
| 0.6.0 | Full | 190,000 | miss | 15.9, 24.3, 20.7, 115 | 37.7 | 16 |
| Redis | Full | 170,000 | miss | 22.9, 22.1, 22.7, 61 | 37.0 | 2 |
| `beb76120` | Full | 145,000 | pass | 12.7, 20.0, 15.0, 70 | 45.4 | 9 |
| 0.6.0 | Full | 180,000 | miss | 13.4, 21.9, 16.4, 101 | 37.1 | 12 |
| Redis | Full | 160,000 | miss | 19.7, 19.3, 23.4, 57 | 38.2 | 5 |
| `beb76120` | Full | 145,000 | pass | 12.9, 19.6, 17.3, 59 | 45.6 | 3 |
| 0.6.0 | Full | 170,000 | pass | 8.5, 13.8, 10.6, 75 | 39.2 | 1 |
| Redis | Full | 150,000 | pass | 17.2, 16.6, 19.6, 48 | 39.5 | 1 |
| `beb76120` | Full | 145,000 | miss | 54, 63, 60, 148 | 47.4 | 1 |
| 0.6.0 | Full | 170,000 | pass | 7.5, 12.2, 9.2, 67 | 37.5 | 0 |
| Redis | Full | 150,000 | pass | 17.0, 16.5, 20.0, 49 | 40.0 | 2 |
| `beb76120` | Full | 135,000 | pass | 6.4, 10.2, 8.5, 40 | 46.8 | 1 |

Time ran out before the third runs. The same host then had `--http2 24 --threads 12`. Short runs lasted 8 s after 4 with 900,000 carts, and full ones had 1.5 million.

| | Length | Rate | Verdict | p99s | µs | Stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | Short | 310,000 | pass | 7.1, 11.6, 8.2, 63 | 17.7 | 0 |
| | Short | 340,000 | pass | 8.1, 13.1, 9.7, 73 | 16.6 | 0 |
| | Short | 370,000 | miss, and its stored carts ran out | 17.3, 27.8, 17.8, 112 | 17.9 | 0 |
| With three gateways | Short | 370,000 | miss | 14.5, 22.9, 14.4, 91 | 17.5 | 0 |
| Redis | Short | 270,000 | miss | 124, 124, 150, 268 | 20.7 | 1 |
| 0.6.0 | Full | 330,000 | miss | 41, 63, 41, 216 | 20.4 | 1 |
| | Full | 310,000 | pass | 11.6, 19.2, 13.2, 92 | 19.8 | 1 |
| | Full | 310,000 | miss | 24, 39, 44, 223 | 21.1 | 1 |

**Short runs flatter HTTP/2 by about 3 µs a request.** Carts take 5 µs in them, and 6.4 to 6.8 at full length, when there is more to checkpoint and compact.

## The claim
These are of `4866dff2`, the final code, on another host, with `bench/compare.py` for 60 s after 30.

| | Rate | Verdict | p99s | µs | Stolen |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 180,000 | miss | 57, 67, 62, 177 | 39.9 | 7 |
| Redis | 160,000 | miss | 20.4, 19.7, 22.7, 56 | 40.1 | 1 |
| 0.6.0 | 170,000 | **pass** | 7.4, 12.0, 9.2, 68 | 38.5 | 1 |
| Redis | 150,000 | pass | 12.9, 12.5, 14.0, 35 | 38.3 | 1 |
| 0.6.0 | 170,000 | **pass** | 9.7, 15.6, 12.2, 79 | 39.7 | 1 |
| Redis | 150,000 | pass | 14.5, 14.2, 15.8, 40 | 39.5 | 1 |
| 0.6.0 | 170,000 | **pass** | 6.7, 10.9, 8.1, 61 | 37.3 | 0 |

- **The ratio to Redis is about 1.13, where the aim was 1.4.** It rests on steps of 10,000/s. Redis had time for only two runs on each host, and its misses at 160,000 were narrow.
- **Every full run above 170,000 lost 7 s or more to its host,** so the ceiling on a quiet one is not known.
- Of the 38.5 µs in our first pass, gateways took 20.6, the second tier 9.8 and carts 8.1.

## The scorecard
The same host and commit played each row once, with `scorecard.py --rate 479520 --haproxy-rate 19735 --seconds 12`. Those are [the earlier peaks](rates-of-0.6.0.md#the-scorecard), and were not searched for again. No row lost over 3 s to the host.

| Row | Healthy | With the fault | Verdict, and what the seconds show |
| --- | --- | --- | --- |
| 1 | 6, 11, 6, 55 | 7, 13, 8, 67 | Pass. The replicas were judged after 0.7 and 1.1 s |
| 2, busy loops | 7, 11, 7, 58 | 10, 16, 11, 75 | **Miss:** views and stock reads are just over 1.5 times. The carts' replica was judged only after 9 s |
| 2, slow syncs | 7, 11, 7, 59 | 8, 15, 10, 85 | Pass |
| 2, slow links | 7, 12, 7, 59 | 8, 15, 10, 77 | Pass |
| 3 | | 90, 92, 120, 506 | **Miss,** and worse than the earlier 107 and 322. Verdicts on one machine still came and went twice |
| 4 | 7, 11, 7, 58 | 10, 19, 27, 122 | **Miss:** one or two seconds of 28 to 40 ms at each turn |
| 5 | 7, 12, 7, 58 | The longest: 309, 315, 494, 1,204 | **Miss:** the longest are within their limits, but two seconds after the healing had up to 24 and 168 ms, where 22 and 116 are allowed. 4,683 attempts had no answer |
| 6 | | 39, 54, 52, 171 | Pass |
| 7 | | Over 1% had no answer | **Miss:** 85,132 attempts were refused and 71,480 had no answer, from the first second to the last |
| 8 | | 0.97 of the peak or more was answered, and 0.8% abandoned | **Miss:** the fourth second after it had 188 ms |
| 9 | | 811, 827, 745, 844 | **Miss:** the p99 was 4.8 s two seconds after the stop, and still 0.5 s twenty seconds later |
| 10, with 2 million carts | | Over 1% had no answer | **Miss:** 702,436 attempts were refused and 140,941 had no answer. The splits refused 1,137, and the merges the rest. Growing ended at 32 s, and shrinking at 92 |
| 1, through HAProxy | 10, 14, 9, 31 | 12, 16, 14, 37 | **Miss:** stock reads are just over 1.5 times |
| 5, through HAProxy | 13, 17, 12, 39 | The longest: 260, 266, 362, 379 | Pass |
| 8, through HAProxy | | 2.2 times the peak was answered, and 0.4% abandoned | **Miss:** three later seconds had up to 24 ms |

No healthy run said that a replica lags. Row 8 shows that the peak through HAProxy is set by latency, far below what its machines can answer.

## Other traffic, and builds
The same host and commit then ran these, for 10 s after 4, with 400,000 carts. Nothing was stolen.

| Traffic | Commit | Rate | Verdict | p99s | µs |
| --- | --- | --- | --- | --- | --- |
| `checkouts` | `4866dff2` | 16,000 | miss | Checkouts: 212 | 309 |
| `hot` | `4866dff2` | 16,000 | pass | 98 | 277 |
| | | 19,000 | miss | 1,671 | 297 |
| | `beb76120` | 13,000 | miss | No answer | 274 |
| `flash` | `4866dff2` | 165,000 | pass | 5.7, 9.2, 7.4, 54 | 35.8 |
| | | 190,000 | pass, but its stored carts ran out | 6.6, 10.5, 8.4, 60 | 33.4 |

`bench/builds.py` ran once for each commit, at the same time, on separate sets of 8 cores. The first `up` took 91 s, against 150 for `beb76120`. An edit took 6.1 s, against 5.9.

There was no time for `bench/examples.py`, for the other traffic on the final code, or for three runs of any row of the scorecard.

## Wrong guesses
- **That 200,000/s would hold at full length.** It passed for 15 s on a quiet host, at 34 µs a request. Full runs cost 37 to 40 µs, and 180,000 missed on both hosts.
- **That one host would have time for every claim.** Starting each system at its best short rate spent four of twelve full runs on rates that were too high, and left every count one short.
