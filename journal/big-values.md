# Large values: merge where they lie

**The problem.** An add to a 500-line cart cost 1.7 times one to a small cart, and 2.5 times on the replicas. A cell is one
sorted buffer, about 27 KB here. For each add a replica searched it from the start, copied it, counted its facts against the
limit, hashed both versions for anti-entropy, and copied it again into the cache.

**Options.** A tree of pieces for each cell would make every read, which is twice as common, put them together again. A tail
of unmerged facts would still need the search, since a duplicate must log nothing and a full key must say so. Neither was
built. The buffer stays, and from 2 KiB an open cell gets two things (`replica/large.rs`):

- **An index** of where its facts begin, made at its first merge and dropped at each checkpoint. It gives a binary search,
  and the count.
- **A digest that is a sum** over its facts, so that a merge hashes only the new one. It is still a function of the bytes
  alone, so replicas agree however they came by them.

What is left is moving the bytes behind the new fact. Small cells pay one comparison. Merges of several facts, fences and
seals take the old path, where a large cell's digest is now slower. The simulator lowers the threshold to 3 or 40 bytes in two
seeds of three, and it compares the replicas' digests at the end.

| 20,000 adds a second, µs each | small carts | 450 to 500 lines | ratio |
| --- | --- | --- | --- |
| before: all nodes | 110 | 185 | 1.7 |
| after | 123 | 137 | **1.1** |
| before: cart nodes | 44 | 112 | 2.5 |
| after | 52 | 64 | **1.2** |

Single runs of 8 to 10 s. Before and after were on different machines and generators, so compare only along a row. At so low
a rate most of the cost is waking up, which flatters both ratios: the extra for a large cart fell from 68 µs to 12, over three
replicas. Its p99 is still 16 ms against 4.

**Views were not made cheaper.** A view of such a cart is 27 KB from each of two replicas, and about 45 KB of JSON. The
gateway's profile is flat over decoding, testing for removal, and writing. On a replica the largest item is copying the
reply on its way to the socket. Asking the second replica for a digest alone would halve that, and was not tried.

**Checkouts of hundreds of lines** cannot deadlock, since a take never waits. Nor did they starve: at 12,000/s of `big`
traffic, which is 120 checkouts a second over the same popular items, none was `contended` or `unavailable`, and p99.9 was 90 ms.
