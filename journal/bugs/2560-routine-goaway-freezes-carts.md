# 2560. A routine GOAWAY froze carts

**Found** by an independent test, on real processes.

**Seen.** With nginx's defaults in front of the provider and no fault, 11 to 13 of 1,000 checkouts with a bad payment method never ended. A second script found 29 and 34 of 1,100.

**Cause.** nginx ends a connection after 1,000 requests, with a `GOAWAY` that names the last stream on which it will act. We counted the later ones as sent. Their retries were in doubt, so the provider's unsaved 400 settled nothing.

**Fix.**
- A stream above the last of a `GOAWAY` with `NO_ERROR` has not left, unless a response to it has begun. `REFUSED_STREAM` is still not believed, since HAProxy sends it for requests that ran.
- Nor has a call that the library refuses to queue, or whose time is up before it is written.
- A connection whose write fails is read to its end. It used to be closed with its `GOAWAY`, and any responses, unread.
- A connection is retired after 750 calls, so nginx's limit is not met.

**Test.** `a_goaway_clears_only_later_streams_…`, `a_goaway_is_read_although_the_connection_is_reset_…` and `a_connection_is_retired_well_before_its_thousandth_call`. One older test demanded the doubt, and now demands its absence. [The check through nginx](../unsent-calls.md#the-check-through-nginx) covers reloads.

**Cost.** One handshake for each 750 calls, for which the next calls wait. A service whose `GOAWAY` is untrue can have a retry's refusal believed.

**Wrong guess.** [The design of HTTP/2](../calls-over-http2.md) took a `GOAWAY` for a rare fault, and doubt for free.
