# A leaner checkout

## The problem
A checkout costs 300 to 430 µs of CPU, where a prototype needs 60. The aim was four times the checkouts a second.
**These changes take 8% of its instructions away, which is far short of that.** [A second round](#the-second-round) measured rates, and went on.

## The method
The cluster of `sim-tests/tests/allocations` was built for release with mimalloc, and run under `valgrind --tool=callgrind`. It has ten nodes in one thread,
with each role on its own three. For this it was given the usual buckets, 2,000 items, a provider that takes 50 ms, and turns of 1 ms.
Each turn began 16 checkouts of 3 lines (10,000 in all), or one of 50 lines (200 in all). Every answer was checked. Each figure is from one run, for one checkout, over all nodes.

That leaves out sockets, HTTP, the store, checkpoints and cache misses. Callgrind overstates long copies and SHA-256.

## What each change gained
Each row has those above it too.

| | Instructions | Gain | Allocations | Bytes sent | Bytes logged | With 50 lines: instructions | Bytes sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 342,100 | | 298.0 | 6,935 | 6,648 | 1,902,000 | 62,992 |
| A step's outcome and the next intent are one change | 331,700 | 3.0% | 298.0 | 6,847 | 6,516 | 1,892,000 | 62,902 |
| Journals are in a hash table, and begin with 1 KiB | 324,400 | 2.2% | 291.5 | 6,847 | 6,516 | 1,890,000 | 62,902 |
| Deduplication records are listed by a packed id | 323,700 | 0.2% | 291.5 | 6,847 | 6,516 | 1,889,000 | 62,902 |
| Entries, packets and log batches get their room early | 317,000 | 2.0% | 288.8 | 6,847 | 6,516 | 1,836,000 | 62,902 |
| A form is escaped by runs | 313,000 | 1.3% | 283.8 | 6,847 | 6,516 | 1,832,000 | 62,902 |
| A seal names its value by a digest | 313,800 | -0.2% | 286.7 | 6,423 | 6,516 | 1,826,000 | 55,771 |

No stored format changed. A change could always hold several entries of a journal.

## Seals by digest
A replica that is frozen under the token, and whose facts have the digest, seals its own copy. If it has other facts it says `Differs`, which is no vote, and is sent the value.
It could not simply answer with its phase. That means that it lacks the fence, and from a majority it ends the commit with the key left open.

The digest is the 128 bits, under the layout's secret seed, that expiry uses. It saves 6 to 11% of the bytes sent, and no instructions, since hashing costs what copying did.
A replica that differs takes a round trip more. If a majority has answered by then, anti-entropy seals it.
A review found that every key which expired took that round trip, since its seal has no facts. Such a seal is sent by value.

## Where the rest goes
These are thousands of instructions, with what each calls.

| | |
| --- | --- |
| Replicas serving fences, reads and seals | 38 |
| Logging, sending and applying entries | 34 |
| The program's own workflow | 32 |
| Followers checking entries before they log them | 31 |
| Admitting the workflow, and taking and settling | 31 |
| Journalling intents and beginning effects | 31 |

Across those and the rest, copying and decoding take about a tenth each. Nothing that is left can give more than that by itself.
A factor of four needs fewer steps to be replicated. A checkout still has ten entries in its journal and two deduplication records, each handled by three replicas.

## Wrong guesses
- **That the trees of deduplication records were slow to compare.** Packing their keys gained almost nothing in instructions. Whether it saves mispredicted branches was not measured.
- **That anti-entropy took a tenth.** It did with the test's 16 buckets, which always differ. With the usual number it does not show.

## Not built
- **One message for a read of many keys.** The functions that handle such reads take up to 11,000 instructions a key, or 30% of a checkout of 50 lines. By the profile, shared framing would save about a quarter of that.
  The rest needs one exchange for all the keys, which must split again for a key that is frozen, cold, large or in need of repair, and at a recut. For large carts it is the best next step.
- **Takes and settlements in batches.** Each is one message for a group already, and those of a turn share a packet and an entry.
- **Not checking entries at followers.** A malformed entry would then stop a node at every start.

## The second round
### What sets the rate
These are single runs of 6 or 7 s on 8 cores of an AMD EPYC, with 20,000 items, `--traffic checkouts`, and a provider that takes 50 ms. No history broke a promise.

| | Rate | Median, p99, ms | CPU µs | Storage threads | Logs | Calls | Checkpoints | Gateways |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `6791b508` | 8,000 | 29, 39 | 458 | 237 | 85 | 50 | 0 | 78 |
| | 12,000 | 52, 116 | 332 | 171 | 45 | 48 | 0 | 66 |
| `9ce1afad`, with the changes above and a provider of 500 ms | 12,000 | 49, 79 | 388 | 211 | 38 | 34 | 15 | 89 |
| `9ce1afad` | 16,000 | 121, 1,036 | 310 | 171 | 23 | 27 | 13 | 75 |
| The same on six storage nodes and two gateways | 32,000 | 244, 3,146 | 237 | 152 | 15 | 26 | 12 | 31 |
| With the changes below | 18,000 | 68, 109 | 272 | 147 | 25 | 25 | 9 | 65 |

**The three storage threads are the limit.** At 16,000/s they were 91% busy while three cores were idle. A checkout is 24 hops and syncs in sequence, each of which waits for an iteration,
so its p99 passes 100 ms as those threads pass about 88%. No window, credit or limit on calls bound first, and reads of the store hardly showed.

The same cluster in one thread, with three groups, 20,000 items, 60,000 checkouts and a provider of 200 ms, takes 100 µs for 400,000 instructions. So most of the gap between
instructions and real processes needs no process: it is waiting for memory. A workflow, its journal and its records have left the CPU's cache between any two steps.
Even a write that misses is waited for, when a value is next moved by loads that are wider than its stores.

### What each change gained
This is CPU µs for a checkout in that cluster of one thread, in three runs, on a quiet machine. Each row has those above it too.

| | Runs | Median |
| --- | --- | --- |
| With prefetching for lattices and RPCs | 95, 101, 110 | 101 |
| [Packed answers](packed-answers.md) | 92, 101, 101 | 101 |
| Deduplication records inline in hash tables | 88, 95, 102 | 95 |
| An entry's journals and records are prefetched | 86, 91, 100 | 91 |
| A step's timer is removed when it ends | 93, 94, 95 | 94 |
| Workflows and counters are prefetched | 77, 87, 91 | 87 |
| Entries and counters are encoded with no allocation | 85, 86, 90 | 86 |

Together they gain 14%. No single step is larger than the noise. In `perf`, the tree of records had 9% of the samples and the tables 6%, and the heap of stale timers had 1%.

### The result
`3ddd8f4a` and `6791b508` took turns on the same 8 cores, in runs of 2 s of warm-up and 6 s. Those are far shorter than the workload's, and so short that no checkpoint was measured, so no rate is claimed.

| Traffic | `6791b508` | Checkouts' p99, ms | `3ddd8f4a` | Checkouts' p99, ms |
| --- | --- | --- | --- | --- |
| `checkouts` | 11,000/s | 2,064, 108, 57 | 16,000/s | 71, 102, 102 |
| `checkout-heavy` | 18,000/s | 156 | 22,000/s | 70 |
| `hot`, provider of 50 ms | 12,000/s, on another host | 156 | 24,000/s | 93 |
| `checkouts`, provider of 50 ms, `--nodes cart+checkout+stock=6 --nodes gateway=2` | | | 26,000/s | 99 |

**So checkouts alone have gained about 1.5 times, and not four.** A checkout costs 288 to 307 µs where it cost 362 to 371. For 60,000 a second on eight cores it could cost 110.
The call alone takes 25 to 30, and the gateway as much.

### A slow provider
`slow-provider` loses 5% of replies, and the first retry waited 50 ms. So checkouts' p99 was 94 ms when their median was 32, and that pause set the passing rate. It is now 5 ms.
That run passed at 120,000/s. Afterwards, at 150,000/s, their p99 was 67 ms and their median 39. That run missed by the other requests' p99, which was 22 ms.

### Memory
With a budget of 64 MiB, in an overload of checkouts, a replica had 64 to 77 MiB allocated and up to 135 MiB resident. 15 MiB of that is there at the start, mostly the program itself. The rest was mimalloc's.
A node with less than 512 MiB now takes blocks of over 4 KiB from the system's allocator. Three replicas then peaked at 286 MiB together, where they had at 348, in one run each. **That is still 1.5 times the budget.**

### What did not help
- **Six entries in flight, and not two.** At 18,000/s the median was 77 ms, against 68.
- **Sending what a sync releases before reading any packet.** The host disturbed both runs, so nothing was learnt. It was not kept.

## A profile of real processes
`perf record` sampled `--traffic checkouts` twice, on a busy machine, so no rate is claimed. **It found no large term, and nothing was changed for it.**

At 10,000/s over HTTP/1.1, the storage threads had 41% of the samples, the gateways 35%, the logs 19% and the calls 2%.
Of the storage threads' own program, the largest function was `handle_packet`, with 5%, and the allocator's came to about 9%.

This is the storage threads' time in an overload of 22,000/s over HTTP/2, with data in memory. The provider ran out of files, so many checkouts waited for it.

| Kernel | Leader | Allocating | Encoding and decoding | Raft and resident state | Copying | Cache | Packets | Caller | Program | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 35% | 11% | 7% | 7% | 6% | 6% | 5% | 3% | 3% | 2% | 15% |

`DedupTable::raise` alone had 3.6% there, and did not show in the first profile. Once a second it searches the list of live operations for every record, which costs most when a provider is slow.

We guessed that a checkout writes keys which die before a checkpoint. By the code, its journal, locks and deduplication records are resident, and reach the store only if it is suspended.
