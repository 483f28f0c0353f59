# 09. One HTTP/2 connection takes unbounded memory

This entry also has the design that [54](54-one-header-fails-all-behind-a-balancer.md), [55](55-few-connections-cut-off-waiting-clients.md), [56](56-idle-connections-hold-uncounted-memory.md),
[57](57-hpack-bomb-slows-a-gateway.md) and [58](58-fragment-is-accepted-over-http2.md) share. It replaces the choice of library in [the first entry on HTTP/2](../http2.md).

## How it showed
A client never opened its connection's window, and reset each stream once the head of its answer had come. A gateway with a budget of 128 MiB reached 1 GiB in 26 s, and its account showed none of it.

## Cause
The `h2` crate kept each of those streams in its queue of streams that wait for the window. The server counted only its own slots, and could not see that.

## Fix
All six bugs were state or decisions inside `h2`. There were three ways to reach them.

| Option | Against it |
| --- | --- |
| A patched copy of `h2` | Tens of thousands of lines to carry and embed, and its memory would still be estimated from outside |
| Decoding HPACK in front of it | That is the harder half of a server, and does nothing for memory |
| A server of our own, which was chosen | About 1,400 lines in place of 700, which nobody else has tested |

It is small because it is only a server, ignores priorities, never pushes, and keeps no table for encoding. The load generator still uses `h2`. The rules are:

1. **A transfer is charged by its real size, and only while it exists.** Transfers are unfinished and queued requests, unsent responses, and unfinished frames and TLS records. Nothing of a stream is kept once it ends.
2. **When memory is short, the connection with the greatest sum of bytes times age over its transfers loses its worst streams**, and is closed only if it has none. A client that only waits holds nothing.
3. **A session has a fixed charge, from a fixed pool.** A new one displaces an idle or stalled one, or is turned away before any request is read.
4. **Whatever one client of a balancer can cause costs one stream.** Each block of headers is decoded to its end before it is judged, and frames for streams that have ended are dropped.
5. **A turn is charged by decoded bytes**, as well as by frames and bytes on the wire, and stops at one iteration's work.

A review on paper found that the pool of sessions can be filled by clients that each always have a request waiting. That is so, as it is of the limit on connections, and the alternative is to cut off clients
that wait. The pool was doubled. Stalled connections do not protect themselves, which a test shows.

The first version sent bodies in the order of their streams, and let a new answer pass those that were waiting for the window. One client's long answers could then hold up the others behind a balancer.
They now take turns, a frame at a time (`responses_take_turns_at_a_narrow_window`).

## Test
`streams_that_are_reset_while_the_window_is_shut_leave_nothing_behind` weighs the connection with the allocator. Before the fix it held 11.7 MB, of which 1.1 MB were counted.
The reproduction sent 15 million streams in 60 s, and the gateway stayed at 13 MiB.

The earlier tests of HTTP/2 pass on the new code. It is also tested against `h2`'s client, the examples of RFC 7541, and a conversation with each byte damaged in turn, and was tried with HAProxy 2.6 and curl.

## Cost
A response's headers are some 30 bytes longer, since none comes from a table. Speed was not measured. The server is lenient where strictness would need memory of ended streams, or could end a balancer's connection:
it ignores frames for streams that it does not know, and the client's overrunning of a window.

## Review
An independent review read all of `http2/` and `transport.rs` against RFC 9113 and RFC 7541. It found no panic, no wrong answer and no uncounted memory.
- The HPACK decoder agreed with Python's `hpack` on 40,465 random blocks, of which 3,683 were broken.
- Random conversations in clear text, TLS 1.2 and TLS 1.3 kept within every window and left nothing behind (`tests/random.rs`).
- curl 7.88 and Node's client, which both use nghttp2, worked with and without TLS, and Node's also with trailers, padding, small windows, no table, and a drain. Twenty slow downloads of 2 MiB at once, with 32 MiB allowed, had nine reset.
- Through HAProxy 2.6's own HTTP/2 front, some long answers to `Expect: 100-continue` were cut off. That also happens when it speaks HTTP/1.1 to the server, so it is not this code's doing.

It found three flaws here, each now fixed, with a test that failed before.
- A long download took every turn at reading until it was flushed, so other connections went unread for as long as it lasted (`a_long_download_does_not_keep_other_connections_unread`).
- The limit of five idle minutes cut off a request that had just begun (`a_request_that_begins_just_before_the_idle_limit_has_its_full_time`).
- Idle connections were closed without `GOAWAY`, so a client could not tell whether a request that crossed the close had been read (`an_idle_connection_is_told_which_request_was_its_last_whatever_it_is_closed_for`). That costs one more write.

The server is more lenient than RFC 9113 asks, which harms only the client that errs. It drops frames for streams that were never opened, and does not check that `SETTINGS` comes first, the form of `PRIORITY` or `GOAWAY`,
or that a change of settings overflows a window. No suite of conformance, such as h2spec, was run.
