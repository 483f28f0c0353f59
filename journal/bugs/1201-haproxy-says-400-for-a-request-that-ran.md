# 1201: HAProxy answered 400 for a request that ran

**Found** twice, by independent testing of clients and of outside tools: `clients/haproxy_gives_400_for_a_request_that_ran` and `outside/balancer_says_400_and_charges`.

**Seen.** A client sent a whole checkout and closed its sending side, as `nc -N` does. It got 400, which promises that nothing was stored, and was charged.

**Cause.** Under `option abortonclose`, HAProxy takes that for an abort, and answers with its own 400 after it has sent the request on. The configuration reworded only its 502, 503 and 504.

**Fix.** Each backend has `errorfile 400 /dev/null`, so the connection is closed, which means "unknown". The line is among those that `becalm balancer` writes again, so existing
configurations get it too. The sample in the manual has it. HAProxy's own 503 and 504 now also say `Cache-Control: no-store`.

Dropping `abortonclose` would keep hang-ups from the gateways. The same line in `defaults` would also close on a malformed request, and would not reach a file that an operator already has.
HAProxy's other own statuses, 408 and 500, promise nothing.

**Test.** `a_request_that_a_gateway_has_been_sent_never_gets_haproxys_own_400` runs a real HAProxy, and got the 400 before.

**Cost.** A request whose head is sound and whose chunked body is malformed may have its connection closed, in place of a 400.
