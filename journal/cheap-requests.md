# Making the one path cheap

## The problem
Our own code takes about 19 µs of each request's 40, and its profile is flat. The profile gave 2.3 µs to allocation, 2.2 to copying,
1.6 to hashing and tables, and 1.5 to serialisation. The plan was to remove allocations and lookups from the one path that every
request takes, and to add no second path for common cases.

## How it was measured
The machine moves timings by more than any of these changes does. So each was judged by counts that do not depend on load.

[The test of allocations](../crates/tools/sim-tests/tests/allocations/shop.rs) runs Quillmart on ten nodes in one thread, with no sockets
and no disk, 32 requests to a turn. Its carts have three lines, and its ids are UUIDs. The same code was built for release, as emitted packages are,
with the server's allocator. `valgrind --tool=callgrind` counted its instructions, and it was timed 15 times in turn on an idle AMD EPYC.
Every figure is the sum over all nodes. Every key is in the cache, and the cache is small, so this misses the cost of cache misses.

## What each change gained
Each row has the changes above it. The times are the best and the median, in µs.

| | Allocations: add, view, checkout | Instructions: add | view | checkout | Time: add | view | checkout |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 18.2, 16.0, 303.5 | 52,549 | 25,699 | 362,647 | 6.50, 6.66 | 3.30, 3.42 | 52.6, 54.4 |
| 1. Short values inline, long ones shared | 14.2, 14.0, 220.7 | 55,373 | 27,501 | 372,733 | 7.15, 7.32 | 3.73, 3.82 | 57.3, 58.7 |
| 2. Lists of one key inline | 13.2, 11.0, 218.7 | 55,254 | 27,411 | 373,580 | 7.06, 7.19 | 3.73, 3.80 | 56.9, 58.8 |
| 3. One search of the cache for a request | 11.2, 11.0, 212.4 | 54,761 | 27,756 | 374,431 | 7.02, 7.26 | 3.80, 3.94 | 57.4, 59.2 |
| 4. A request encoded once for its replicas | the same | 53,287 | 27,335 | 369,887 | 6.84, 7.15 | 3.72, 3.86 | 56.0, 57.8 |
| 5. A number of one byte encoded with no call | the same | 52,593 | 27,147 | 367,312 | 6.77, 6.97 | 3.70, 3.79 | 55.9, 58.0 |
| 6. An RPC made and ended in its place | the same | 52,235 | 26,300 | 365,030 | 6.66, 6.86 | 3.48, 3.60 | 56.0, 57.5 |
| 7. A packet's messages listed on the stack | 10.8, 10.8, 210.5 | 50,152 | 25,402 | 359,445 | 6.20, 6.50 | 3.31, 3.42 | 54.5, 56.3 |

The whole service was timed with all seven against none, alternately, by
`bench/compare.py --system becalm --rate 100000 --carts 100000 --warm-up 4 --seconds 12`. Every run passed.

| | CPU for a request, µs |
| --- | --- |
| Before | 60.6, 58.4, 60.1, 57.9, 57.7 |
| All seven | 59.2, 60.1, 58.6, 57.8, 62.6 |

That shows no gain. Changes 1 and 2 gave back what the others saved.

## The choice
Changes 4 to 7 are kept. So is 3, which saves an add 1% of its instructions and costs a view as much: it gives further work on a key one place
to share. Changes 1 and 2 are on the branch `cheap-inline`.

None of these changes a stored byte, a byte that is sent, or the order of anything. Simulated histories are the same line for line.

## The second pass: smaller moves
The count of instructions by function, in a development build, showed what the first pass had missed. A message was 184 bytes, and was copied about twelve times between its packet and its
handler. And decoding an RPC's id was the dearest function of an add. These rows do not have changes 1 and 2.

| | Allocations: add, view, checkout | Instructions: add | view | checkout | Time: add | view | checkout |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 18.2, 16.0, 303.5 | 52,584 | 25,627 | 360,968 | 6.48, 6.71 | 3.26, 3.41 | 53.2, 55.9 |
| 3 | 14.2, 16.0, 297.2 | 51,763 | 25,829 | 360,873 | 6.31, 6.68 | 3.24, 3.41 | 53.5, 57.2 |
| 4 to 7 | 13.8, 15.8, 295.2 | 49,422 | 24,662 | 350,568 | 6.16, 6.52 | 3.17, 3.31 | 51.5, 54.7 |
| 8. Peers' messages boxed, so that a message is at most 128 bytes | 13.8, 15.8, 297.6 | 47,100 | 23,724 | 343,405 | 5.63, 5.93 | 2.95, 3.17 | 50.5, 54.1 |
| 9. An RPC's id sent as eight bytes | the same | 45,765 | 23,178 | 339,261 | 5.58, 5.96 | 2.93, 3.15 | 49.9, 53.7 |
| 10. An RPC's sub-requests on the heap, even if there is one | 14.8, 16.8, 302.6 | 45,356 | 22,887 | 340,965 | 5.51, 5.73 | 2.90, 3.03 | 49.6, 52.1 |
| With fat LTO and one codegen unit: before | | 48,640 | 23,348 | 331,661 | 5.77, 6.11 | 2.81, 2.94 | 46.9, 49.9 |
| The same, with 3 to 10 | | 42,032 | 20,862 | 311,178 | 5.00, 5.18 | 2.50, 2.62 | 45.0, 46.4 |
| The same, with only 1 and 2 | | 51,564 | 25,240 | 347,777 | 6.50, 6.84 | 3.21, 3.39 | 50.8, 52.5 |

So two of the gains *add* allocations, and LTO does not rescue changes 1 and 2. Change 9 alters what is sent, so it waited
for a rise of `WIRE`. The simulator's overload scenarios charge for each byte, so it may move their seeds.

The whole service was timed with 3 to 10 against none, as above but with `--rate 150000 --http2 16 --threads 8`. Every run passed.

| | CPU for a request, µs | Median |
| --- | --- | --- |
| Before | 38.9, 36.5, 39.0, 39.1, 37.6, 38.6 | 38.7 |
| 3 to 10 | 37.9, 35.9, 36.4, 36.6, 38.1, 37.1 | 36.8 |

That is 5% less, and less in five pairs of six, but it is within the range of the runs before. The checkout role did not gain: 8.6 µs, and then 8.7.

## What is left
With warm caches, all that `node` and `data` do for the standard mix now comes to about 5 µs a request. So no further work on instructions here can save more than that.

A profile of the real service, at 100,000/s over HTTP/1.1, shows where more may be. These are shares of the role's user time.

| Role | Where | Share | What to try |
| --- | --- | --- | --- |
| Cart | Probably `Cache::warm`, whose closure the profile does not name | 13% to 15% | Fewer dependent misses for a key |
| Cart | `Disk::is_durable` and `Replica::changed`, which each look in a large table by the key's hash | 10% | Prefetch both in `Cache::warm`'s loop |
| Gateway, checkout | `memcpy` | 7%, 12% | |
| Checkout | The allocator | 18% | Its blocks live long, and so are probably cold. Changes 1 and 2 may pay here alone |
| Gateway | The allocator | 5% | |
| Gateway | The table of requests | at most 4% | |
| Gateway | `Rpcs::schedule` | 1.5% | A queue of first resends |

These were planned, and not built. The shares of instructions are those of the development build.
- **Reused slots at the gateway.** The allocator's stacks already give each request the blocks that the last one freed. A request of one step makes three
  operations on the table whether or not its task stays there.
- **A queue of first resends, and pooled packets.** The first is worth at most the last row above. `mimalloc` had 2% of an add's instructions.
- **One hash for a key.** A replica hashes it twice, to prefetch and to serve. All hashing is 2% of an add's instructions.

## Wrong guesses
- **That fewer allocations would be faster.** Changes 1 and 2 removed three in ten, and made every request 8% to 13% slower. The server's
  [allocator](../crates/runtime/net/src/allocator.rs) hands back the block that was freed last, so a small allocation was cheap already. The likely causes of
  the loss were not measured singly: a value grew from 24 bytes to 40, and so did every message, operation and RPC that is moved; each look at one
  branches; a value that is built is copied once more; and a shared one ends with two atomic operations.
- **That a library would fit.** `byteview` keeps 20 bytes inline, and a UUID as a key takes 37.
- **That the searches of the cache mattered.** The second and third search for a key find all that they need in the CPU's cache.
- **That a value could be overwritten in place.** An add makes its cart longer, and items have no slack, so only a value of the same length is.

## A key's position in the log stays outside the cache
`Disk::is_durable` looks in a table of its own, by the key's hash. To keep the position in the cache's item would save that look, which is 5% of a cart node's user time. But a key's
reservations are stored under another key with the same hash, and are durable with the key only because the two share an entry of that table.
An item's own position would let a replica acknowledge a reservation before its sync.
