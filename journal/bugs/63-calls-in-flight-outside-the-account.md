# 63. Calls in flight were outside the account of memory

## How it showed
Requests of 10 KB made calls of 1 MB to a service that hung. A leader with 128 MiB of `memory` took 650.

## Cause
The window of calls counted attempts, as if each took 20 KB. But an attempt keeps its body until it ends, even after its workflow has been moved to disk.
The same was true of responses, of up to 256 KiB each, that came slowly.

Counting those did not cure the reproduction, which showed a second cause. When a call was abandoned or timed out while the service was not reading, the HTTP library kept its
connection, with the rest of the body, until the service read it. So memory and sockets grew with every such attempt.

## Fix
An attempt takes one place in its window, and one more for each 16 KiB of its body. The number of places already follows `memory`. One call of any size can still be sent.
The responses that have come in part share a budget. A long one that goes over it is given up, and its call is retried under the same key.
A call that ends while its connection is waiting to write cuts that connection (`server/src/calls/client.rs`).

## Test
`a_large_call_takes_as_many_places_as_its_body_takes_memory`, in `node/tests/protocols/services.rs`, and `long_responses_that_come_slowly_share_one_budget` and
`an_abandoned_call_lets_go_of_a_body_that_the_service_is_not_reading`, in `server/src/calls.rs`. Each fails without its part of the fix.

## Cost
Fewer large calls are in flight at once: about 250 of 1 MB at the default `memory`. Quillmart's are small, and count as before.

## Review
An independent review found that all services shared the one budget of responses. So one service whose responses stalled halfway made every long response of another be given up.
Each service can now count on an equal share (`server/src/calls/budget.rs`), and together they may hold up to twice the budget. `a_service_whose_responses_stall_leaves_room_for_those_of_another` failed before that.
