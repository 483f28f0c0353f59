# Tuning the Redis peer

**The problem.** Quillmart written by hand on Redis (`bench/redis`) was faster than Becalm, and had never been tuned. A comparison is honest only against its best settings.

**The method.** Redis 8.8 on 8 cores of an EPYC that ran nothing else, three times each:
`compare.py --system redis --rate 160000 --carts 300000 --warm-up 4 --seconds 8 --peer=OPTION`. Runs this short never see a rewrite of Redis's log, which flatters it.
The starting point was 2 shards, 5 pinned gateways, batches 2 ms apart, and polls 250 µs apart. No history broke a promise.

| Change | Passed | p99 in ms | CPU µs a request |
| --- | --- | --- | --- |
| None | 1 of 3 | 64.5, 21.5, 17.5 | 37.2, 35.4, 33.9 |
| Batches 3 ms apart | 2 | 27.0, 18.4, 19.5 | 36.3, 33.1, 34.6 |
| **Not pinned** | **3** | 17.9, 14.9, 14.8 | 39.8, 38.1, 38.6 |
| One shard | 0 | 231, 109, 126 | 32.7, 30.8, 31.0 |
| Four gateways | 2 | 17.5, 15.4, 22.7 | 34.9, 34.8, 35.9 |
| Not pinned, batches 3 ms and polls 500 µs apart | 1 | 14.8, 20.4, 20.6 | 35.6, 39.0, 39.1 |
| Three shards, batches 3 ms apart | 0 | 22.7, 25.9, 31.0 | 36.2, 36.9, 38.6 |
| Not pinned, six gateways, polls 500 µs apart | 2 | 15.9, 16.1, 20.2 | 38.0, 39.1, 41.2 |

**The choice.** Not pinned, which is now its default. The cheapest setting is the worst: one shard batches best, but its primary is one thread. So CPU for each request does not rank them.
Not tried: Redis's I/O threads, since a gateway sends whole batches over few connections; other numbers of links; and rates over 160,000.
