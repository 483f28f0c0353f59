# 54. One byte in a header fails everyone behind a balancer

## How it showed
Behind HAProxy 2.6, with the manual's configuration, one client sent a control byte in a header or a trailer ten times a second. Three quarters of the other clients' checkouts got 502.

## Cause
HAProxy passes such a byte on. `h2` judged fields while it decoded them, so a bad one left its table unusable, and it ended the connection.

## Fix
The decoder no longer judges, and always reads a block to its end. The request then gets 400, as over HTTP/1.1. See [the design](09-http2-connection-takes-all-memory.md).

A relative was suspected, and a test shows it: many small DATA frames or trailers on streams that had been reset also ended the connection. They are now dropped. So did a head that was far too large, which now gets 431.

## Test
`a_bad_header_or_trailer_fails_only_its_own_request`, `small_frames_and_trailers_on_streams_that_were_reset_are_dropped` and `a_head_of_several_frames_that_is_far_too_large_fails_only_its_own_request`
failed before the fix. `the_headers_of_a_refused_or_forgotten_stream_still_enter_the_table` guards the table.

Behind the real HAProxy, with the manual's configuration, about 28 checkouts were sent beside each of these.

| Another client sends | Before | After |
| --- | --- | --- |
| A control byte in a header | 20 got 502 | all confirmed |
| A control byte in a trailer | 21 got 502 | all confirmed |
| A fragment, a byte over 127 in the target, `CONNECT`, or too large a head | all confirmed | all confirmed |
| Bodies a byte at a time and then trailers, on 50 streams that are refused or time out | all confirmed | all confirmed |

These were all run again after the later changes to the server and to the manual's configuration, and every checkout was confirmed.

So the relative showed only with a scripted balancer. HAProxy 2.6 stopped sending as soon as it heard of a reset.

## Cost
None beyond that of the design.

## Review
An independent review looked for a way in which one client of a balancer could still end its connection, by reading every error that does so, and found none. It did not send bad headers through HAProxy again.
[The review of the whole design](09-http2-connection-takes-all-memory.md#review) has the rest.
