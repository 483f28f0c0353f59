# 56. Idle connections hold memory that is not counted

## How it showed
480 HTTP/2 connections each sent 1,800 malformed streams, and then nothing. The gateway held four times its budget. Idle TLS connections were counted as nothing.

## Cause
`h2` kept the room that its most numerous burst of streams had taken: 1.3 MB, counted as 68 KiB. A TLS session keeps its keys and a buffer, which is 7 KiB or more.

## Fix
Streams give their memory back when they end. What is left is a *session*, with a fixed charge of 10 KiB for HTTP/2 and 12 KiB for TLS, from a pool of half the memory for clients. See [the design](09-http2-connection-takes-all-memory.md).
A TLS session is made at the client's first byte, and its buffer is shrunk after each record.

## Test
`a_connection_that_is_idle_after_a_burst_of_malformed_streams_holds_only_what_is_counted` and `an_idle_session_of_tls_holds_only_what_is_counted` weigh connections with the allocator, and failed before the fix.
`a_new_session_displaces_an_idle_or_stalled_one_and_is_otherwise_turned_away` tests the pool. In the reproduction the gateway goes from 13 to 14 MiB.

## Cost
Availability: a gateway with 128 MiB keeps at most 5,400 TLS connections, where it took 16,384 and did not count them. It keeps 6,500 of HTTP/2 in clear text, where it kept about 480.
Sessions are in the node's account, so very many of them leave requests as little as half of it.

## Review
An independent review read what each connection keeps, and found nothing uncounted. Its random conversations end with both accounts at zero. It did not weigh a process again.
