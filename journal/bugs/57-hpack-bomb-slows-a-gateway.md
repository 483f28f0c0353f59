# 57. An HPACK bomb takes most of a gateway's core

## How it showed
One connection sent 780 kB a second, in frames of 13 bytes that each named a header of 4,000 bytes four times. The gateway answered under 80% of 20,000 other requests a second.

## Cause
A turn was charged by its bytes on the wire. A read of 16 KiB decoded to 20 MB, all in one iteration, which then served only 256 other requests.

## Fix
A turn is also charged by what it decodes, and stops after 256 KiB. The rest of the read waits for the connection's next turn. One block may decode to 1 MiB at most. See [the design](09-http2-connection-takes-all-memory.md).

## Test
`headers_are_charged_by_their_size_once_decoded` counts iterations, and failed before the fix. In the reproduction all of the other requests are answered. Alone, the bomb takes 19% of the core, which is only time that nobody else wants.

## Cost
Reasoned: a connection whose requests have over 1 KiB of headers has fewer of them read in an iteration, in proportion.

## Review
An independent review found the same flaw one layer down: the records of TLS were charged only by the data in them. A client that changed its keys before each byte made each byte cost 5 µs, and one iteration over 20 ms,
with either version of HTTP. Each record is now charged as a frame, one without data as eight, and padding by its size. Over HTTP/2 they also run up the connection's debt.
`small_records_and_changes_of_key_are_charged_for_over_http2` and `changes_of_key_are_charged_for_over_http1` failed before that. The charge for padding has no test.
