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

None of them changes a stored byte, a byte that is sent, or the order of anything. Simulated histories are the same line for line.

## Wrong guesses
- **That fewer allocations would be faster.** Changes 1 and 2 removed three in ten, and made every request 8% to 13% slower. The server's
  [allocator](../crates/runtime/server/src/allocator.rs) hands back the block that was freed last, so a small allocation was cheap already. The likely causes of
  the loss were not measured singly: a value grew from 24 bytes to 40, and so did every message, operation and RPC that is moved; each look at one
  branches; a value that is built is copied once more; and a shared one ends with two atomic operations.
- **That a library would fit.** `byteview` keeps 20 bytes inline, and a UUID as a key takes 37.
- **That the searches of the cache mattered.** The second and third search for a key find all that they need in the CPU's cache.
- **That a value could be overwritten in place.** An add makes its cart longer, and items have no slack, so only a value of the same length is.

## A key's position in the log stays outside the cache
`Disk::is_durable` looks in a table of its own, by the key's hash. To keep the position in the cache's item would save that look. But a key's
reservations are stored under another key with the same hash, and are durable with the key only because the two share an entry of that table.
An item's own position would let a replica acknowledge a reservation before its sync.
