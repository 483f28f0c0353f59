# A reading of the changes after `49f1eb608`

A reader who wrote none of it attacked these changes on paper. Only the fixes were run. [The changes to tests](test-changes.md#the-independent-check-after-49f1eb608) have their own verdicts.

## Found
| | What | Outcome |
| --- | --- | --- |
| [2380](bugs/2380-probation-ends-before-a-witness-is-dialed.md) | Among many nodes, a replica with an old disk could serve although a reachable node remembered more | Fixed, and not measured at that size |
| [2381](bugs/2381-log-thread-ends-at-a-revived-lease.md) | A race of nanoseconds could end the log's thread with no error | Fixed, with no test |
| [Pages](pages.md) | Made-up cursors reveal, by bisection, the fields of an element that a reply omits | Fixed: the checker rejects such a reply |

## Promises that are weaker
- **P64.** Among over 64 peers beyond a cell, hubs that hang are bypassed after 1.6 s and not 0.6 s, for all but 8 peers. That is past the 0.9 s after which a gateway refuses a write, so it costs 503s, and no right answer. P500 states it.
- **P205** says that work which cannot begin within 0.9 s gets 503. A request now first waits for up to 1.5 s if its shard is a new heir, so that a switch refuses nothing. No document said so; the manual and P205 now do.
- **P292** now assumes at most about 100,000 waiting calls at a leader, where it named an open bug. The behaviour is the same. [The argument](judging-known-issues.md#true-limits) was not checked here.
- No promise had it, but a release build no longer decodes a Raft entry whose checksum is its leader's. A leader that encoded wrongly would now stop its followers.

`docs/guarantees.md` only gained lines.

## Attacks that failed
| Part | Attack | What stops it |
| --- | --- | --- |
| The joint write | The anchor lands and the log does not, by a kill, a power cut or a full disk | The anchor carries that write. A retry overwrites the same copy, and never the last good one |
| The operator's word | It is given between two deletions, or between a write and its deletion | `prepare` reads the anchor again after the node's interval. A write that it misses is followed by a deletion, before any acknowledgement |
| The mapped anchor | A kill between two stores; another process forgets it meanwhile | Only one number is ever stored. After that process, several differ, so the next change is a whole write |
| Spare segments | A reused file keeps erased bytes past a purge | No file from before the cut is reused, and the purge counts only when the first file is past it, after the folder's sync |
| | The reaper shortens a file that an image is reading | Only a lapsed lease loses files, and its holder checks each record |
| Slow checkpoints | A purge, a recut or a heavy value waits for 15 s | The first two mark it as awaited, and the third raises the pressure |
| `ValueOrder` | A comparison by bytes is left | Those of rules' consequences and of one merge's writes see only present bytes. Heirs copy values, and compare none |
| | Two versions differ on a value | A replica takes the newest version's order. Only the outermost record of a `Max` can grow, and a value with a later field stands for itself |
| | An old log replays to another winner | That winner is the greater value, and repair spreads it |
| Receipts | An answer is long enough for a receipt, but its packet too short to clear the count | Both use `BULK_BYTES`, and a packet is longer than its answer |
| Webhooks | A query, a path, a `HEAD` or a compiled end carries unsigned input | Fields come only from the body, paths have no parameter, and all ways pass `Route::judge` |
| | A replay reads; an empty secret; a time with a dot | Every step that reads is refused before the `once`. Empty lines are no secrets, and the time must parse |
| Pages | Two forms of one element make `between` panic | A read shows them as one, and sorts them |
| Live reads | An answer comes while the last event is unsent, or after a hang-up; a watch ends late, or with a front's replica | A run begins only when the stream is free. Late ends match nothing, or cause one more run |
| The send thread | A connection is closed, evicted or reused while its answer is being written | Closing withdraws the answer under its lock, and nothing else writes to such a socket |
| Arrivals and epochs | An event waits through a hold, a recut or an erasure | It is judged when it is admitted, and a leader with any that wait is not idle. It is then a late packet |
| Resends | One over its budget is never sent | It waits at most 0.9 s |
| Switches | A request is in a window's queue and an heir's line; a line outlives its heir | It leaves whichever comes first, once. Every line drains after 1.5 s |
| Heirs | Old values are read after a gathered write; a queued recut is finished under a later layout | The tail is applied once, after a flush. The builder looks up its own recut |

## Left as they are
- A webhook's file that is read in the middle of a write can have the start of a secret, which then counts for up to a second. Replace the file by renaming.
- A gateway that suspects it is cut off pings four shards at a time. If a dozen in a row are down, and its requests need only those, it calls itself cut off until it reaches another.
