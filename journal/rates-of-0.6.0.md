# The rates of 0.6.0, and its scorecard at the true peak

## The problem
[No rate was claimed](against-redis.md) for 0.6.0, and the scorecard had been played only with a peak that was too low. Since then came [a send thread](send-thread.md), [epochs](epochs.md) and [cheaper commits](store-costs.md).
**8 cores now pass 160,000 requests a second in three runs of three, and the Redis peer 150,000. Of twelve rows of the scorecard, two pass.** No history broke a promise.

Each section had a fresh virtual machine with 32 cores of an AMD EPYC (family 25) and a real disk, which ran nothing else. Its host had other tenants, so compare only within a section.
*Waited* is how long the 32 virtual CPUs waited for the host's during the run (`vcpu_wait_s`). Runs are in the order in which they ran, and none is left out.

## Four gateways or five, and a first try
These are `bench/compare.py` on `506897779`, with a million carts, and Redis 8.8. Short runs lasted 20 s after 8, and full ones 60 s after 30.

| | Length | Rate | Verdict | p99 of adds, stock reads, checkouts, ms | µs a request | Waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| Four gateways, the default | Short | 180,000 | miss | 259, 264, 324 | 39.8 | 0.5 |
| Five | Short | 180,000 | pass | 15.9, 19.8, 81 | 39.0 | 0.4 |
| Five | Short | 180,000 | miss | 17.0, 21.9, 87 | 38.9 | 0.3 |
| Four | Short | 180,000 | miss | 20.2, 21.2, 69 | 38.8 | 0.4 |
| 0.6.0 | Full | 160,000 | pass | 11.6, 12.7, 60 | 40.7 | 0.9 |
| Redis | Full | 160,000 | miss | 24.8, 33.8, 76 | 40.5 | 2.3 |
| `beb76120` | Full | 120,000 | pass | 10.0, 8.1, 42 | 52.1 | 0.5 |
| 0.6.0 | Full | 160,000 | pass | 11.8, 13.2, 61 | 39.9 | 1.1 |
| Redis | Full | 160,000 | miss | 20.1, 25.3, 60 | 39.6 | 0.8 |

Time ran out before the third full runs. **`up` keeps four gateways.** Five were steadier, but stock reads were at their limit with either, and checkouts were slower.
The first run had ten seconds with a p99 of about 2 s. It was the machine's first at that load, and so paid for memory that the host backs lazily; whether that was the cause is not known.
On the next two machines, 72 and 48 GiB were written once and freed before any run.

## The claim
These are of `466e12dde`, with `up`'s defaults. The last two lasted 18 s after 6.

| | Length | Rate | Verdict | p99 of adds, stock reads, checkouts, ms | µs a request | Waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | Full | 160,000 | **pass** | 11.6, 12.8, 59 | 40.6 | 1.3 |
| Redis | Full | 150,000 | pass | 15.0, 17.3, 43 | 38.8 | 0.7 |
| 0.6.0 | Full | 160,000 | **pass** | 12.9, 14.0, 63 | 40.9 | 1.5 |
| Redis | Full | 150,000 | pass | 13.2, 14.5, 36 | 38.7 | 0.7 |
| 0.6.0 | Full | 160,000 | **pass** | 10.2, 11.2, 56 | 38.8 | 0.6 |
| `beb76120` | Full | 140,000 | pass | 11.7, 9.1, 46 | 45.8 | 0.6 |
| Redis | Full | 150,000 | pass | 14.8, 16.3, 41 | 39.6 | 0.9 |
| `--http2 24 --threads 12` | Short | 320,000 | miss | 65, 80, 276 | 21.5 | 0.3 |
| `--threads 8 -- --traffic checkouts` | Short | 18,000 | miss | Checkouts: 136 | 298 | 0.2 |

- **The ratio to Redis is about 1.07, where the aim was 1.4.** It rests on steps of 10,000/s, and Redis's two misses at 160,000 were on the other machine. A request costs both about the same, and Redis's checkouts are quicker: a median of 22 ms against 43.
- **160,000 is not the ceiling.** No second of the five full runs had a p99 over 19 ms. 170,000 was not tried, since a miss would have left too little time for the others.
- **Nor is 140,000 the ceiling of `beb76120`,** which passed with as much to spare. So the gain over it is not measured, and may be under the 14% that these rates suggest. A request costs it 5 to 7 µs more, at a lower rate.
- Of our 40.6 µs in the first run, gateways took 21.1, the second tier 10.6 and carts 9.0.

## The scorecard
This is one run of `bench/scorecard.py --seconds 12 --minutes 14 1 2 3 4 5 6 8 9 haproxy 7` on `43ff44e93`, and then one of row 10 with `--rate 479520 --carts 2000000`. They waited 8.2 s in 870, and 2.2 s in 158.
Figures are p99s in ms, of views, adds, stock reads and checkouts. The search's runs last 6 s, so they flatter the peak.

| Search | Passed | Missed |
| --- | --- | --- |
| Routed by key, on three machines of four cores | 360,000, 432,000 and **479,520** (12, 18, 18, 84) | 622,080 and 527,040 (17, 26, 25, 108) |
| Through HAProxy 2.6, on machines of one core | 12,056, 16,444, 18,638 and **19,735** (15, 19, 19, 42) | 36,000 (24, 32, 34, 62), 30,000 and 20,833 |

| Row | Requests a second | Healthy | With the fault | Verdict, and what the seconds show |
| --- | --- | --- | --- | --- |
| 1, one stutters | 239,760 | 6, 10, 9, 54 | 8, 14, 14, 69 | **Miss:** stock reads are just over 1.5 times. The first four seconds had 25 to 56 ms |
| 2, busy loops | 239,760 | 7, 11, 10, 57 | 15, 23, 21, 74 | **Miss:** twice the healthy p99, to the end |
| 2, slow syncs | 239,760 | 6, 11, 10, 58 | 8, 14, 12, 74 | Pass |
| 2, slow links | 239,760 | 7, 11, 10, 58 | 45, 69, 71, 99 | **Miss:** 70 ms for six seconds, and then 13. One attempt had no answer |
| 3, two stutter | 167,832 | | 90, 91, 107, 322 | **Miss:** stock reads may take 100 |
| 4, six in turn | 239,760 | 6, 9, 9, 53 | 57, 57, 210, 434 | **Miss:** two or three slow seconds each time that a machine begins to stutter, and 10 ms between |
| 5, a zone is cut off | 287,712 | 7, 12, 10, 60 | The longest: 276, 287, 2,195, 2,277 | **Miss:** views and adds kept their 500 ms, but the others may take 2 s. Three later seconds were slow. 4,342 attempts were refused, and 4,439 had no answer |
| 6, and a survivor stalls | 191,808 | | 38, 54, 61, 180 | Pass |
| 8, a surge | 1,438,560 | | 0.96 of the peak or more was answered, and 0.5% abandoned | **Miss:** the limits held 4 s after it, and not 3 |
| 9, all stop for 5 s | 431,568 | | Over 1% had no answer | **Miss:** it had not recovered 10 s later. About 400,000 to 500,000 were answered a second, hardly more than arrived, and 22 million attempts waited for the generator's connections |
| 10, splits and merges | 287,712 | | 1,729, 1,638, no answer, 6,554 | **Miss:** see below |
| 1, through HAProxy | 9,868 | 7, 9, 9, 26 | 10, 14, 14, 33 | **Miss:** views and stock reads are just over 1.5 times |

Row 7, and rows 5 and 8 through HAProxy, were not played: the second search took the time. In rows 1, 2 (loops and links), 4, 5, 8 and 9 the generator said that its stored carts ran out, so some visits took new ones.

**Row 10 refused 705,770 attempts, and 7,396 had no answer.** Of the refusals, 304,000 came in seconds 30 and 31, with the first switch, whose old shard took 1.3 s to finish. Up to 18,300 a second were refused for at least 12 s more, and some until the traffic ended.
Growing ended at 62 s, and shrinking at 142, which was 39 s after the traffic. The four switches took 1,572, 1,102, 292 and 257 ms. None of the misses was traced further.

## Wrong guesses
- **That the earlier passes of the scorecard would hold.** With the peak given as 300,000, rows 1, 3, 8 and slow links [had passed](against-redis.md#slow-machines). At 1.6 times that load, none does.
- **That a fifth gateway would win once the second tier was cheaper.** That tier still takes 9.2 µs at 180,000/s, and stock reads still set the limit.
