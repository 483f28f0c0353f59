# 1218: HAProxy's own answers lack `no-store`, and some are HTML

It was found by independent testing of clients and connectors.

- **Other broken promise,** and small. Plain use, behind the configuration that `becalm balancer` writes.
- Promise: P103 and P44. The 503 had been suspected before.
- Seen: the 503 lacks `Cache-Control: no-store`. A malformed request gets a 400 in HTML. A new connection that is silent for 10 s gets a 408 in HTML, which the contract lacks. It showed in 2 of 2 runs. The control passes.
- Cause: crates/tools/operate/src/routing/haproxy.cfg:22 to 24 reword only 502, 503 and 504, and add no such header.
- Direction: add `hdr cache-control no-store`, and close in place of 408. Do it with the fix of `haproxy_gives_400_for_a_request_that_ran`. The script accepts a closed connection.

HAProxy's 503 and 504 have had `no-store` since the fix of [1201](1201-haproxy-says-400-for-a-request-that-ran.md).

**Fix, of the 408.** A new configuration closes a silent connection. A file that exists is its operator's, so the changelog has the line. The test is `a_silent_connection_is_closed_…`.

**Still open: the 400.** `http-error status 400` and `errorfile 400 FILE` were both tried. HAProxy 2.6 ignores them for a request that it cannot parse, and sends its own page.
Its source shows why: `h1_send_error` sends the built-in text, and asks of the configuration only whether that status's file is empty. To pass such bytes on to a gateway over TCP would take them past the operator's rules.
It could only close the connection, which a client would take for "unknown" and send again for ever. The page is true, so it stays, and [its test](../../verify/bugs/clients/haproxys_own_answers_break_the_contract.py) is expected to fail.
