# Batches and rows

## The problem
A view or an add paid for a task, a future, an RPC, a quorum and up to ten messages, each encoded and dispatched by itself.
A prototype that ran batches in their place halved the gateways' own code. It also broke the first promise under overload: a request was refused, and its add then appeared.
A second reading found ten more ways in which it could give a wrong answer. They are B1 to B10 below.

## The rule
**A batch changes how a message is written, and a row changes how a quorum is kept. Neither changes what is sent, or what follows from a reply.** There are three layers, and each works without the others.

1. **On the wire,** a read, a check or a merge that is not forced joins its destination's batch, and so does the usual reply to it. Each stands for the message that it replaces, with the same correlation id.
   The replica judges the sender once for a batch, at the gate that messages pass, and then calls `Replica::serve` for each row. Any other reply is a message of its own. Every quorum gains by this, so a leader's reads of prices do too.
2. **At the caller,** a request's read or merge of one key is a *row*: one entry of the table of RPCs, with no allocation. The first row of its kind in an iteration runs the real `Quorum::begin`.
   That quorum, without its key, is the `Sent` that the later ones share. A row ends only if a majority shows the same facts, or stores the merge. It goes from check to merge only if the counts leave room. Those tests are the quorum's own functions.
   At any other reply, its timer, a cancellation or a new layout, it is *handed over*: it becomes a copy of its `Sent`, which is given the votes so far and then the unusual reply.
   At first a row never queued: work that found no credits was a quorum from the start, as is work whose key is in debt or near its limit. [Rows now wait as rows](backlogs.md#waiting-for-a-credit-made-a-request-dear).
3. **At the gateway,** compiled ends take the place of the flow inside the same task. So there is one admission, and one way to close, evict, time out or hang up a request. The flow is made only if the ends give up, and is given the outcome.

## What was chosen against
| The starting design | Why not |
| --- | --- |
| No vote goes with a row, and the quorum asks again | That costs a round trip and two to five messages just where the service is busiest: at hot keys, whose replicas differ, and at stalls, when every row is late. Overload would feed itself. With the votes, a hand-over sends nothing |
| A batch has one timer, and hedges and resends by itself | That is a second copy of the rules for resends, and the cause of B1. Rows that are due together share one timer already |
| A replica answers `Unusual` | The real reply is no dearer, and spares the second round. It also leaves one deciding function, with nothing split off it |
| `Sent` lists what a quorum must remember | Such a list was found too short three times on paper. A whole quorum cannot be, whatever a later change adds to it |
| A compiled request has no task | Closing, hang-ups, drains, eviction and deadlines would each be written twice. The task costs one small allocation and one entry of a table |

## Attacks
`verify/models/batches.rs` explores 718,040 states in 2 s, and finds six planted mistakes: B1 to B4, A1 and A2. The scripted tests are in `crates/runtime/node/tests/protocols`.
All of those run with rows, and CI runs them again with `WITHOUT_BATCHES=1`. The simulator draws no batches, or batches of one, a few or all rows.

| | Schedule | What stops it | Test |
| --- | --- | --- | --- |
| B1 | A merge is told `full`, and its batch is then resent to a replica that was absent | No batch is ever resent | `batches.rs` |
| B2 | A replica stores a merge and returns without its volume, and the quorum takes the new incarnation for the first | `Sent` has the first incarnations | `batches.rs`, with `HandOverForgetsIncarnations` |
| B3 | A recut reorders the replicas, and a row's mask is read in the new order | A new layout hands every row over before anything is rerouted. `Sent` also names its shard | `batches.rs`, without a reordering; the model |
| B4 | A late row is judged by a limit that has been raised since | A row has its sender's limit | `batches.rs`, with `RowHasNoLimit` |
| B5 | The gateway's clock stops, and the hand-over makes a merge look young | `Sent` has the replicas' clocks. They are moved back to the row's own start, rounded towards a greater age | `overtaken_merges.rs` |
| B6 | The token has expired by the time that the flow is made | The flow is made from the admitted parameters | `compiled_ends.rs` |
| B7 | A newer version, a closed route, a hang-up or a drain misses a compiled request | It has a task, and passes the same admission | `compiled_ends.rs` |
| B8 | A compiled merge skips the check of an erasable state, or a held shard serves its read | The ends give an `Op`, which is judged at run time. A reply from a held shard hands over | `audits_of_keys.rs`, `overtaken_merges.rs` |
| B9 | A batch skips the gate, or the reservations | It has the same arms of `handle_message`, and the same `serve` | `reboots.rs`, `reservations.rs` |
| B10 | Long answers fill the queue that carries votes | An answer over 16 KiB is a message of its own, and takes room as before | `outbox/mod.rs` |
| A1 | The quorum forgets where the row went | `Sent` has the mask | `HandOverForgetsRecipients`, scripted and simulated |
| A2 | The quorum checks for room again | Only a quorum at the same stage can be made of a `Sent` | `HandOverChecksAgain`, scripted and simulated |
| A3 | A voter loses its disk before the second vote | A row takes a reply only under the incarnations and the era of its send | `RowIgnoresHeader` |
| A4 | A row shows facts that only one replica has | Facts that differ hand over | `RowShowsFirstFacts`, simulated |
| A5 | An answer waits in an open batch while its incarnation ends | `Outbox::clear` drops it | `outbox/mod.rs` |
| A6 | A request is dropped for memory, or times out, while its row is in flight | A row has been sent from its first moment, so `was_sent` is true of it | `compiled_ends.rs`, `batches.rs` |
| A7 | A later row shares a `Sent` from before news of an era, an incarnation or an absence | It is as if it had been sent a moment sooner. Older eras and incarnations only void votes and refusals, and older clocks only overstate an age | On paper |
| A8 | Batches leave after the other messages of their iteration | The network may reorder anything | The simulator |

## What each step gained
The host was shared, at a load of 50 to 130 on 32 cores, so no passing rate is claimed. A scratch build switched the steps every half second within one run, on 8 cores with two tiers, before the second tier's and the store's own changes.
Each figure is the median of about 15 half seconds, in µs of CPU for a request, on the nodes' main threads. The second tier's moved by up to 0.3 with nothing changed for it, so that is the noise.

| Standard traffic, 130,000/s over HTTP/2, each step on top of the last | Gateways | Carts |
| --- | --- | --- |
| Messages, quorums and flows | 11.90 | 6.45 |
| Batches on the wire | 11.75 | 6.14 |
| Rows | 11.39 | 6.20 |
| Compiled ends | 10.32 | 5.97 |

So the three steps take about 2 µs of 35, and the ends are half of that.
An add allocates 11.7 times over all nodes and a view 7.9, where the limits had been 15 and 17.5.
Leaders' reads of prices travel in batches, but are not rows. They gained nothing that showed above the noise.

**What is left.** In a profile of a gateway at 150,000/s over HTTP/2, the kernel has 42%, and the functions of tasks, rows and batches about 8%, or 0.8 µs. No function of the runtime has over 2%.
On a cart's thread the kernel has 44%, of which 17 points are sleeping and waking, and the largest of ours is the cache's prefetch, with 6%. So a further redesign of this layer could gain at most about 1 µs.

## Digests of long values, which are not merged
The branch `long-value-digests` has one replica send facts of 2 to 64 KiB in the first round of a read, and the others their digest. A digest counts only once facts have come that match it, and replicas that differ cost one more round trip.
It is written once, in the quorum, so a row that gets a digest is handed over.

| `big`, 14,000/s over HTTP/1.1 | Gateways | Carts |
| --- | --- | --- |
| The three steps above | 66.8 | 54.3 |
| Digests of long values | 66.4 | 50.1 |

That is 2% of such a request's CPU over loopback. It also halves the bytes that the read takes between machines, which was not measured there.
It passed the scripted tests and 20,000 seeds of Quillmart, and the simulator finds its planted bug. It has not run together with the measuring of lag, or with replicas that say they are fetching a key.
The branch also uses the timers' lists again, which saves 0.3 allocations of an add.

## Under faults and overload
These are single short runs on real processes, each with a checked history and no violation.

| Run | Attempts | What happened |
| --- | --- | --- |
| 60,000/s on 4 cores, and five times that for 6 s, from impatient clients | 3,968,288 | 48,000 refusals and 566,000 unknowns. One gateway handed over 12% of its rows |
| `shared` at 60,000/s, in the build that has digests, with one cart replica killed and another paused | 1,242,133 | One gateway handed over 15% of its rows |

The simulator finds `RowShowsFirstFacts`, `HandOverForgetsRecipients` and `HandOverChecksAgain` within 1,000 seeds of `limits.calm`.

Batches moved the simulator's schedules, and overload seed 246669 of `reach` showed [bug 152](bugs/152-revived-shard-stays-slow.md) again: 195 of 233 clients were prompt. The measuring of lag then moved them once more, and the test passed again. It was not changed, and the bug was not mended.

## Wrong guesses
- We expected a hand-over to be rare outside overload. On this host it took 10 to 15% of rows in every run, about as many as there were resends. So the cost of a hand-over matters, and one that asked again would have been felt.
- The first test of B4 planted its bug around an existing schedule, and passed with it. That schedule plants another bug while it sends, and only one can be planted at a time.
- We expected digests to save the prototype's 20 µs of a `big` request. They saved under 5.
