# A leaner checkout

## The problem
A checkout costs 300 to 430 µs of CPU, where a prototype needs 60. The aim was four times the checkouts a second.
**These changes take 8% of its instructions away, which is far short of that.** No rate was measured.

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
