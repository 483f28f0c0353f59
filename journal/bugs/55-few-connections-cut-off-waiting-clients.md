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
The search for a victim visits every stream, as it did before. It runs only when memory is short.
