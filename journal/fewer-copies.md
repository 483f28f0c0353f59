# A checkout with fewer copies

## The problem
Eight cores pass about 14,000 checkouts a second, and the aim was 32,000, on many items or on one.
**These changes save 6% of a checkout's instructions, and with batches about 9% of its busiest threads' time. The aim is not met.** No stored byte has changed.

## The method
`cargo bench -p becalm --bench checkout` runs Quillmart's gateway and two tiers of three nodes in one thread, and checks every answer. Its binary was run under
callgrind with a simulated cache of 4 MiB: 7,000 checkouts of three lines, 14 in each turn, 2,000 items, and a provider of 200 ms. SHA-256 is left out, since valgrind
lacks its instructions. For time, two builds ran together on one core, three times, and their CPU time was compared. That includes filling the carts.
**The host was shared, with a load of 100 to 200 on its 32 cores.**

## What each change gained
Each row has those above it too. Between builds, inlining alone moves the instructions by a few thousand.

| | Instructions | Gain | Cache misses | CPU time, against the row above |
| --- | --- | --- | --- | --- |
| Before, with [batches](batches.md) | 456,200 | | 1,405 | |
| A response is parsed twice and not four times, and a JSON key once if its text has no escape | 441,900 | 3.1% | 1,413 | -2.9%, -2.4%, -0.7% |
| A journal is a list of slices of Raft's entries | 444,700 | -0.6% | 1,371 | -0.4%, -2.5%, +0.1% |
| A stored key is built in place, and hashed once for all uncommitted entries | 434,700 | 2.2% | 1,371 | +0.2%, -0.1%, -1.7% |
| The log's batches and a call's digests begin with their room | 430,700 | 0.9% | 1,357 | Not timed |

A checkout allocates 251 times, where its limit was 277.

A journal's slices keep their entries in memory, so it is copied once the log has dropped the first of them. That ties it to the log's own budget.
Copying after 3 s would have kept 3 s of entries, whatever the budget.

## Real processes
These are single runs of 8 s on 8 cores, over HTTP/2, with data in memory, 20,000 items and a provider of 100 ms. There were three nodes for carts, and two gateways.
Only the run at 32,000 of `checkouts` had a checkpoint, and no history broke a promise. **Every run missed the p99 of 100 ms, so no rate is claimed.** "Before" is from before batches too.

| Traffic | Nodes for checkouts and stock | Offered, and served | CPU µs | Of that, those nodes' main threads | Median, p99, ms |
| --- | --- | --- | --- | --- | --- |
| `checkouts`, before | 3 | 16,000 | 284, 269 | 143, 143 | 103, 189; 104, 1,171 |
| `checkouts` | 3 | 16,000 | 259 | 130 | 114, 266 |
| `checkouts`, before | 6 | 28,000 | 256 | 144 | 223, 1,991 |
| `checkouts` | 6 | 28,000 | 237 | 138 | 129, 432 |
| `checkouts` | 6 | 32,000 | 222 | 133 | 324, 2,802 |
| `hot` | 3 | 24,000 | 182 | 92 | 103, 254 |
| `hot` | 6 | 32,000 | 198 | 106 | 76, 167 |

## The roofline
To serve 32,000 a second with a fifth of 8 cores idle, a checkout may cost 200 µs. One item just fits that, and three lines do not.
Three main threads at 130 µs are full at 23,000 a second, so that rate needs six nodes for checkouts in any case.

| µs of the 259 | | Of that, the kernel |
| --- | --- | --- |
| Checkouts' and stock's main threads | 129 | 15 |
| Carts' main threads | 32 | 11 |
| Gateways | 31 | 16 |
| Calls | 31 | 22 |
| Logs | 25 | 20 |
| Touching new memory | 11 | 11 |

The kernel's 95 µs and the program's own 16 are a floor of 111 for any runtime that makes these system calls. Nothing else is large.
Of the 129, Raft's logging and applying take 14, admission 10, followers' checks 6, and takes with their settlements 6. Across those, copying takes 10.
The next step would be calls over HTTP/2, where many share one write.

## Not built
| Idea | The most that it could gain | Why not |
| --- | --- | --- |
| Followers that decode no journal | 19,100 instructions, or 2.5 µs | Today a damaged entry is refused, and sent again. It would instead be found at an election, and its workflow be set aside with no lock, perhaps no name, and no command that ends it |
| A leader's table of only its uncommitted deduplication records | A quarter of 2.3 µs | A watermark must see committed and uncommitted holds together, or it drops one |
| One lookup of a key's marker, for the seal's start and its fence | Under 1 µs, with an empty store | The sweep can turn a record of the seal into that marker in between |
| No lookup of an erasure in a group that has never erased | Under 2 µs, with an empty store | A new leader could know that only from a stored flag |

## Wrong guesses
- **That journals and records caused a fifth of the cache misses.** A prototype that kept neither saved that much. Slices save 3%, since they too must be written, found and freed.
- **That a batch's room would save a tenth of them.** That many were in copies made as buffers grew, but it saved a hundredth.
