# Cheaper reads of cold data, and other attempts

Nothing here is in the product. The code is on the branches `speed-cold` and `speed-reno`.

## The problem
The profiles of the standard traffic and of `shared` are flat. `cold` is the cliff: a request costs 73 to 78 µs, of which storage nodes take 49.
In a profile with 65 MiB a node, compaction had 14% of the service's samples, asking filters 7%, and reading blocks about 9%.

## The store by itself
A scratch program stored 6 million keys with a budget of 128 MiB, and then timed 300 checkpoints of visits like those of `cold`. The variants ran once each, side by side on a busy machine, so the bytes are surer than the times.

| | A read, µs | Compaction for a put, µs | Bytes written for a put | Index, MiB |
| --- | --- | --- | --- | --- |
| As it is, but for a leaner loop over the runs | 4.10 | 4.00 | 1,534 | 15.4 |
| 1. A checkpoint's filter has a key's bits in one word | 4.10 | 4.12 | 1,534 | 15.5 |
| 2. Blocks of 1 and 2 KiB in the first two levels | 3.58 | 4.14 | 1,570 | 16.0 |
| 3. Sixteen tables in each of those levels, and not eight | 4.55 | 3.03 | 1,117 | 15.9 |
| 1 and 3 | 3.90 | 2.98 | 1,117 | 16.1 |
| 1 and 3, with all blocks of 2 KiB | 3.78 | 3.17 | 1,122 | 22.9 |
| 1, 2 and 3 | 2.98 | 2.77 | 1,144 | 17.2 |

## The whole service
These runs alternated on 8 cores, at 90,000/s of `cold` for 16 s, with 1.6 million carts and 128 MiB a node. All missed. The changed build also prefetches the cache's old generation only where the young one lacks a key, which was not timed alone.

| | Storage nodes, µs a request | Adds' median, ms | Adds' p99, ms |
| --- | --- | --- | --- |
| `9249a400` | 49.6, 49.9, 49.4 | 872, 12.7, 11.3 | 6,259, 58, 48 |
| With 1, 2 and 3 | 49.1, 47.5, 46.8 | 25.1, 9.9, 10.8 | 1,950, 26, 161 |

That is 3% of the whole, and the tail is not steadily better. The store's own tests ran on the branch, but the wider tiers and a measurement of memory did not, so it stays there.

## What else was tried
| | Result |
| --- | --- |
| A short text in aligned words | Decoding 475 lines and writing their JSON takes 52 µs at best, and not 55. Not timed in the service |
| A test for JSON's escapes with no branch, and more inlining | 69 µs, and not 56 |
| Reno for BBR on loopback, at 160,000/s | 36.0 µs against 35.9, in the only pair of three that the host did not starve |
| Two shards and three gateways, over HTTP/2 at 340,000/s | 21.3 µs against 19.0, in the one quiet pair of two. Both layouts missed |

## Wrong guesses
- **That a quarter off the store would show in the service.** Why so little of it does is not known. [Each checkpoint's digests and the page faults](cold.md#not-done) are still untried.
- **That smaller blocks suit every store.** A tiny one then held more memory than its test allows, and an heir's one checkpoint is a whole shard. The branch leaves both as they were.
