# 70. An answer that is longer than a quarter of a gateway's memory is never delivered

**This is still open, and no fix has been tried.** It was found in [the review of bug 8](08-a-paid-cart-could-never-be-read.md#review).

## How it showed
A value of a few MB, whose texts were all control characters, made 48 MB of JSON. A gateway with a `memory` of 128 MiB closed the connection at every attempt. By arithmetic, the default of 1 GiB has room for any answer.

## Cause
The budget counts a text's bytes, and JSON may take six for each. What a socket cannot take at once is buffered, and a connection that is over the limit on buffers is closed, even if it is the only one.

## A direction
Let one response pass the limit for as long as its client reads it, as one large request may.

## Test
`a_response_that_is_longer_than_the_limit_on_buffers_reaches_a_client_that_reads_it`, in `server/src/http/tests/memory.rs`, is expected to fail.
