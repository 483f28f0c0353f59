# 67. A draining gateway closes idle connections unread

**Part of this is still open, and [no fix is possible](#what-is-left).**

## How it showed
A client with 8,000 kept-alive connections sent 1,000 requests a second to a draining gateway. In two drains of three, 8 and 20 requests were reset, all sent just after 5 s.

## Cause
The gateway closed all its idle connections in one loop, which took some 20 ms, and judged them by what it knew before the loop began.

## Fix
It looks into each socket just before it closes it, and serves one that has a request.

A request that is still on its way when the connection closes is broken all the same. HTTP/1.1 has no way to announce a close (RFC 9112, section 9.5), and the manual tells clients to send such a request again.

## Test
`draining_reads_a_request_that_has_come_since_the_last_iteration_and_closes_only_the_quiet` failed before the fix. In the reproduction, on the same busy machine, none of three drains broke a request.
Later, beside the whole test suite, one request of 15,000 broke, and on an idle machine none of as many did. 
To find why, we ran 14 more drains on a busy machine, with a client that tells the two ends apart. A socket that is closed with a request unread sends a reset, and one that is closed first sends the end of the stream.
One request of 91,000 broke, and it met the end of the stream. So it was sent after the close, in the moment since its client had last looked at the socket, and none was closed unread.
That race remains, and the reproduction, which counts both kinds, still reports a request in about one drain of ten.

The same 14 drains were later run on a very busy machine. At `08985fa` they broke 119 requests, and with the fix 4, all with a reset. Those had come between the look and the close.
The client skips the connections that have been closed, and they were closed in the order of its pool, so it always came to the one that was next. They are now closed in a scrambled order, which
`idle_connections_are_not_closed_in_the_order_of_a_clients_pool` checks. In 42 drains each, 9 requests broke in the old order and 2 in the new, of about 275,000. That is too few to be sure of the gain.

## What is left
A request that crosses the close is never run, but its client sees a broken connection. It had not begun, so the drain keeps its promise to finish those that have. But the manual also says that in a rolling restart clients see only a delay,
which is true of this one only if it, or its balancer, sends the request again. `a_request_that_crosses_the_closing_of_an_idle_connection_is_only_delayed` is expected to fail. HTTP/2 is not affected, since `GOAWAY` says which requests were read.

No server can close this race. The process must end within 15 s, and its connections with it. A client of HTTP/1.1 may send on an idle connection at any moment, and only the answer to a request can tell it not to.
So whenever the close is, a request can be on its way. These other ways to narrow it were turned down on paper:

| Idea | Against it |
| --- | --- |
| Close only the sending side, and linger | The request could be read, but not answered. |
| Write a 503 just before the close, which a crossing request would take for its answer | That is a refusal, and not a delay. A client that now repeats a request by itself when a reused connection closes would report the 503. |
| Write `100 Continue` half a second before | A client that does not expect it would fail where it now sees a clean close, as three of our own would. |
| Keep busy pools open for longer than 5 s | A workflow may take 10 s, so one that began later could be cut off by the exit. That would break the other promise, and the race would only move. |

## Cost
One more system call for each idle connection, once in a drain.

## Review
An independent review read the change and found no flaw. It tried no new attack. A later one found two kinds of connection that only seemed idle, which is [bug 160](160-drain-cuts-off-what-is-under-way.md).
