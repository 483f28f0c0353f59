# 63. Calls in flight were outside the account of memory

## How it showed
Requests of 10 KB made calls of 1 MB to a service that hung. A leader with 128 MiB of `memory` took 650.

## Cause
The window of calls counted attempts, as if each took 20 KB. But an attempt keeps its body until it ends, even after its workflow has been moved to disk.
The same was true of responses, of up to 256 KiB each, that came slowly.

## Fix
An attempt takes one place in its window, and one more for each 16 KiB of its body. The number of places already follows `memory`. One call of any size can still be sent.
The responses that have come in part share a budget. A long one that goes over it is given up, and its call is retried under the same key.

## Test
`a_large_call_takes_as_many_places_as_its_body_takes_memory`, in `node/tests/protocols/services.rs`, and `long_responses_that_come_slowly_share_one_budget`, in `server/src/calls.rs`.

## Cost
Fewer large calls are in flight at once: about 250 of 1 MB at the default `memory`. Quillmart's are small, and count as before.
