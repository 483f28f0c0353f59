# 160. A drain cut off answers and requests that were under way

## How it showed
By reading, in [a second examination of the server](edge-review.md), and then in scripted tests on loopback. A client of HTTP/2 that was slow to read an answer of 1 MB lost the rest of it when the gateway drained.
Over TLS, a request of which only part of a record had come was dropped.

## Cause
The drain took both connections for idle. The first had given its whole answer to the system, which holds megabytes. A client of HTTP/2 writes as it reads, and a closed socket answers that with a reset, and drops what it has not delivered.
On the second, the parser had seen nothing, since a record can be decrypted only whole.

## Fix
A drain does not close a connection that is part of the way through a record, or whose client has yet to acknowledge more than the `GOAWAY`. The system can tell that only on Linux.

## Test
`an_answer_that_is_still_in_the_systems_buffers_is_not_cut_off` and `a_request_that_has_come_as_part_of_a_record_of_tls_is_served`, in `http/tests/draining.rs`, failed before.

## Cost
Reasoned: one more system call for each idle connection in a drain. A client that never reads its answer, or never finishes its record, keeps the drain to its full 15 s.

## Review
Someone who had not written the fix drained a server with 24 kinds of client, which had answers unread over each version of HTTP and TLS. Every client that stayed got its whole answer. One that vanishes without a reset was not tried.
