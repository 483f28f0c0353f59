# 01. A client is sent another client's answer

## How it showed
Alice's checkout was in flight on an HTTP/2 connection, which broke just as Bob's connection was accepted in its place, 65,536 connections later. Bob was sent Alice's order.
If Bob asked for something of another kind, the gateway panicked. There was no fault, only clients.

## Cause
Two things had to go wrong. A stream's id was its connection's, with the stream's slot XORed into the bits of the connection's serial number, so it equalled a later connection's id.
And the node hears of an iteration's hang-ups after its requests, so Bob's task replaced Alice's in the gateway's table. Her RPC went on, and its outcome went to whichever task had the id.

## Fix
- The server numbers requests with one 64-bit count, and keeps the origin of each in a table (`http/ids.rs`). An answer is written only if the connection or stream there is still waiting for that id.
  Connections have a 64-bit serial number of their own. Nothing is packed into an id, so there is no field to wrap.
- The node does not depend on that. A request that comes under the id of an unanswered one ends that one, and cancels its RPC. And an outcome names its RPC, and goes only to the task that is waiting for that RPC.

Keeping the bits disjoint would also have passed the reproduction, but leaves a serial number of about 20 to 30 bits.

## Test
- `no_two_requests_have_one_id_however_many_connections_come_between_them`, in the server, and `a_request_that_takes_the_id_of_an_unanswered_one_gets_its_own_answer_and_no_other`, in the node. Both failed before the fix.
- The simulator's `--reuse-ids` gives each request the lowest free id, and now and then one that is still in use. With the old behaviour planted (`NewcomerInheritsRpc`), Quillmart's seed 2 panics as the gateway did.
  Seeds 0 to 199 pass without it. It is an option because ids decide the order of the gateway's table, and so would change every existing seed.
- The reproduction on real processes no longer shows either the wrong answer or the panic.

## Cost
An insertion and a removal in a hash table for each request, and two more lookups at the node. That is reasoned to be under 0.1 µs, and was not measured. No format or protocol changed.

## Review
An independent review read the server's ids and the node's two checks, and found no way for an answer to reach another request. It added
`every_stream_gets_its_own_answer_within_the_windows_and_nothing_is_left_behind`, in which three connections open, reset and answer streams at random, and each body names its stream. That passed for 300 seeds, and `cargo test` runs 20.
