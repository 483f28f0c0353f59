# 0.4.0 against `6791b508` and Redis

## The question
[An earlier build passed 165,000/s](cache-misses.md#where-it-ended) in three runs of three. Does the release, which here is `371974bd`, and how far is it from the aim of twice its opponents' rates?

## Full-length runs
These are all the runs, in their order, on 8 cores of one EPYC virtual machine, with one generator and a million carts. The rates were chosen beforehand, and are not the result of a search. No history broke a promise.

| | Rate | Verdict | p99 of adds, stock reads, checkouts, ms | CPU µs a request | Of that, gateways |
| --- | --- | --- | --- | --- | --- |
| `6791b508` | 120,000 | pass | 8.5, 9.5, 45 | 52.1 | 21.9 |
| **0.4.0** | 165,000 | **miss**, with a median of 3 s | unbounded | | |
| Redis | 165,000 | miss | 35, 41, 91 | 35.8 | 19.4 |
| `6791b508` | 120,000 | pass | 9.4, 9.9, 46 | 54.0 | 23.2 |
| **0.4.0** | 165,000 | **miss** | 35, 36, 125 | 43.6 | 23.1 |
| Redis | 165,000 | pass | 17, 19, 49 | 37.6 | 19.9 |
| `6791b508` | 120,000 | pass | 7.3, 8.3, 36 | 50.7 | 21.3 |
| **0.4.0** | 165,000 | pass | 18, 19, 87 | 41.2 | 21.6 |

Over the second and third rows and the short runs after them, the virtual CPUs waited 1,272 s for the host's. No other such batch waited 10 s. So a starved host probably explains the first miss, but not the second.

**165,000/s is at the edge, and is not claimed for the release.** The old commit had much to spare at 120,000/s, so these rates give no ratio between the two.

## A lower rate, and the first baseline
These alternated on another host, which was never short of CPU. The runs of `93bc068` lasted 30 s after 10 s of warm-up, with its own generator. Those of 0.4.0 were of full length.

| | Rate | Verdicts | Worst p99, ms | CPU µs a request |
| --- | --- | --- | --- | --- |
| `93bc068` | 100,000 | miss, pass, miss | 22.8, 11.8, 17.0 | 57.3, 56.3, 60.3 |
| **0.4.0** | **150,000** | pass, pass, pass | 14.7, 13.4, 15.4 | 43.9, 41.6, 46.2 |

One run of `bench/expiry_cost.py --rate 100000` followed. It took 56.1 µs a request with no expiry, 58.4 with nothing due, and 58.6 with keys expiring, and all three passed. Those differences are within the spread of the runs above.

## Other traffic
These are single runs of 7 s after 3 s of warm-up, with 300,000 carts, or 20,000 where the traffic stores its own. `cold` had a million, and 128 MiB a node. Each cell has the verdict, the CPU for a request in µs, and the p99 of adds and of checkouts in ms.

| | Rate | `6791b508` | 0.4.0 |
| --- | --- | --- | --- |
| HTTP/2, `--http2 20` | 240,000 | pass, 27.6; 12, 65 | pass, 22.5; 10, 46 |
| A program for each role | 130,000 | pass, 47.3; 6.8, 31 | pass, 45.1; 8.9, 34 |
| `checkouts` | 14,000 | miss, 270; 4,456 | pass, 313; 59 |
| `hot` | 14,000 | pass, 284; 97 | pass, 277; 41 |
| `big` | 14,000 | pass, 370; 7.2, 52 | pass, 312; 10, 53 |
| `shared` | 130,000 | pass, 50.7; 7.9, 38 | pass, 41.5; 9.3, 38 |
| `flash` | 150,000 | pass, 44.9; 9.0, 41 | pass, 39.3; 11, 42 |
| `cold` | 70,000 | miss, 89.9; 21, 54 | pass, 79.7; 16, 54 |
| `checkout-heavy` | 24,000 | miss, 206; 696, 6,881 | not run |

**An add is slower than it was**: its median is 6.4 to 7.5 ms in these runs, against 4.3 to 5.7. We did not isolate the cause.
A time limit stopped the old commit's `slow-provider` before its history was checked. That traffic, kills, pauses and a surge were not timed on the release.

## The budget beside the roofline
| | HTTP's processes, µs | The rest | All |
| --- | --- | --- | --- |
| 0.4.0, in the run that passed | 21.6 | 19.6 | 41.2 |
| Redis, likewise | 19.9 | 17.7 | 37.6 |
| [The prototype](cache-misses.md#the-budget), on another host | | | 22 |

Twice Redis's rate allows 24 µs, of which the kernel takes about 14 for clients' sockets. [The last attempts](cold-reads.md) found no large term in the rest.
