# A reading of the changes after `49f1eb608`

A reader who wrote none of it attacked these changes on paper. Only the fixes were run. [The changes to tests](test-changes.md#the-independent-check-after-49f1eb608) have their own verdicts.

## Found
| | What | Outcome |
| --- | --- | --- |
| [2380](bugs/2380-probation-ends-before-a-witness-is-dialed.md) | Among many nodes, a replica with an old disk could serve although a reachable node remembered more | Fixed, and not measured at that size |
| [2381](bugs/2381-log-thread-ends-at-a-revived-lease.md) | A race of nanoseconds could end the log's thread with no error | Fixed, with no test |
| [Pages](pages.md) | Made-up cursors reveal, by bisection, the fields of an element that a reply omits | The checker rejects such a reply, [unless another shows them](bugs/2400-one-reply-excuses-the-others.md) |

## Promises that are weaker
- **P64.** Among over 64 peers beyond a cell, hubs that hang are bypassed after 1.6 s and not 0.6 s, for all but 8 peers. That is past the 0.9 s after which a gateway refuses a write, so it costs 503s, and no right answer. P500 states it.
- **P205** says that work which cannot begin within 0.9 s gets 503. A request now first waits for up to 1.5 s if its shard is a new heir, so that a switch refuses nothing. No document said so; the manual and P205 now do.
- **P292** now assumes at most about 100,000 waiting calls at a leader, where it named an open bug. The behaviour is the same. [The argument](judging-known-issues.md#true-limits) is [checked below](#are-they-limits).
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

## A second reading
Another reader, who wrote none of it, attacked the code between `0c70b476a` and `79b6cce0e`, and the fix of 2370. Nothing was compiled or run. It found one leak, [2400](bugs/2400-one-reply-excuses-the-others.md), and no loss, wrong answer, crash or hang.

### Attacks that failed
| Part | Attack | What stops it |
| --- | --- | --- |
| [2370](bugs/2370-new-leader-queues-first-calls-as-retries.md) | An inherited call gets no connection, is noted as unsent, and loses its doubt | Doubt is cleared only after an attempt that was not in doubt, and an inherited one always is. That note's id includes the term. `may_be_unsent` decides only order, pauses, abandonment and suspension |
| | It is sent with no round of the clocks | Only `Attempt::First` skips that |
| Shedding | Two overloaded windows wait for each other | A turn takes no credit, and is taken once. Every entry expires |
| | An entry in the other queue outlives a cancellation, a recut or `hurry` | It leaves once, by `is_queued`. A stale one can only offer its sub-request again |
| | A request is refused after a part of it was sent | Expiry asks `was_sent` of the whole RPC, as in its own queue |
| | A shard has no groups, or is new | `checked_rem` gives no window. Demands grow with the layout |
| Eviction | A waiting request that has written is told 503 | Only the order of victims changed, and all leave by `give_up` |
| Raft's window | Freed slots send without end, or to a follower that needs a snapshot | A tick sends at most 16 messages, and checks the state before each |
| Outvoted clocks | The correction lets an expired certificate pass | With one wrong clock, either this one is right and has no lead, or its peer is right and the later counts. Nothing but certificates reads that time |
| Cursors | A filter, a projection or a function hides a field | What the checker cannot follow counts as not shown |

### Left as they are
- A request can wait 0.9 s for its turn, and 0.9 s more in its own queue. P205 says 0.9 s in all.
- A new gateway, or one that meets a new shard, takes the usual demand to be zero, and learns none while the other side is overloaded. Over 40 requests a second then count as a surge.
- Silence shrinks a window too. So while the only leader of a coordinated tier is being replaced, a surge of requests for its replicas waits in the dead leader's queue, and can get 503.
- Raft's limit of 24 MiB is reckoned from the log's mean entry, so a run of large entries passes it. The smaller messages have not been measured on real processes.
- A projection of `page(all, none, n)` is rejected, although no client chooses that cursor.

### Are they limits?
**[1724](bugs/1724-slow-failure-counts-as-a-hang.md) is one only in part.** With 64 places and attempts of 30 s, P309 allows 128 a minute. A good call looks like a bad one until it is tried, and shorter attempts only move the number. So P292 and P309 do contradict each other, and both tests are of that case.
But P309 covers only workflows that have answered early, while their service is down. Here it answers the good calls. The 64 is also our own choice, which the manual does not state, and calls that hang get only 32 of them. So the row stays a bug.

**The argument for P292's assumption holds:** any number may wait, and the rate of attempts is finite. The figure is ours, as its page says.
But the assumption was not enough. P292 fails at some hundreds of calls that hang, and its row named no open bug. It now names 1724 and that case.
