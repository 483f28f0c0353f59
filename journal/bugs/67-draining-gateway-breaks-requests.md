# 67. A draining gateway closes idle connections unread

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

We considered writing `100 Continue` to idle connections half a second before closing them. A client that looks would drop the connection, and a request that crossed would be served.
It was turned down untried, because a client that does not expect it would fail where it now sees a clean close, as three of our own would.

## Cost
One more system call for each idle connection, once in a drain.

## Review
An independent review read the change and found no flaw. It tried no new attack.
