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
   A row never queues. Work that finds no credits, or whose key is in debt or near its limit, is a quorum from the start.
3. **At the gateway,** compiled ends take the place of the flow inside the same task. So there is one admission, and one way to close, evict, time out or hang up a request. The flow is made only if the ends give up, and is given the outcome.

## What was chosen against
| The starting design | Why not |
| --- | --- |
| No vote goes with a row, and the quorum asks again | That costs a round trip and two to five messages just where the service is busiest: at hot keys, whose replicas differ, and at stalls, when every row is late. Overload would feed itself. With the votes, a hand-over sends nothing |
| A batch has one timer, and hedges and resends by itself | That is a second copy of the rules for resends, and the cause of B1. Rows that are due together share one timer already |
| A replica answers `Unusual` | The real reply is no dearer, and spares the second round. It also leaves one deciding function, with nothing split off it |
| `Sent` lists what a quorum must remember | Such a list was found too short three times on paper. A whole quorum cannot be, whatever a later change adds to it |
| A compiled request has no task | Closing, hang-ups, drains, eviction and deadlines would each be written twice. The task costs one small allocation and one entry of a table |
| Digests for the second reader | They gained nothing for small values in the prototype |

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
