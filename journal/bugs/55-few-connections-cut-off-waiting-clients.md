# 55. Ten connections cut off clients that are waiting

## How it showed
Ten HTTP/2 connections each opened and reset 4,000 streams, and then went on sending small requests. The gateway closed honest connections in the middle of their checkouts.

## Cause
A connection was charged for ever for the most streams that it had had, but was only as old as its last request. So the ten filled the account, and the blame fell on whoever had been quiet for longest.

## Fix
Memory is charged only while it is held, each transfer has its own age, and a client that only waits holds nothing that can be blamed. See [the design](09-http2-connection-takes-all-memory.md).

A relative: after a read of over 4 KiB, a TLS connection was charged for that read until its next, so a client that waited after a long request could be closed too. The server now follows TLS's records, and counts only an unfinished one.

## Test
`a_client_that_only_waits_is_never_closed_for_what_others_have_held` failed before the fix. It ends by taking the allowance to zero, which the waiting client survives. In the reproduction all 40 checkouts are confirmed.

## Cost
None was found in the end. The first version visited every stream in each search for a victim. When 2,000 connections kept a gateway with 1 GiB full of stalled streams, that took all of its core, and an honest request 81 ms.
Each connection now keeps a running sum. The same attack takes 19% of the core and leaves honest requests at 1 ms, and the process levels off at 260 MB. That was measured once, and has no test.

## Review
An independent review found that a later change, which finds the blame without visiting the streams, had brought this back in a narrow case. A connection on the list of the worst was spared only if its earliest stream had changed.
So a balancer with one client waiting stayed on the list after it had freed its memory, and was closed for one byte. It is now spared whenever its blame has fallen.
`a_balancer_that_has_let_go_of_its_memory_is_not_closed_for_having_held_it` failed before that.
