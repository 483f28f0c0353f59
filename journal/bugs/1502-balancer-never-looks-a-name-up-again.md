# 1502: HAProxy never looked a name up again

**Found** by independent testing of outside tools: `outside/balancer_never_looks_a_name_up_again`.

**Seen.** Names did not resolve for 4 s, during a reload. A minute later every request still got 503.

**Cause.** HAProxy resolves names only as it starts, and `init-addr libc,none` disabled each server that failed.

**Fix.** `becalm balancer` looks up one name at each look, and writes its last address as the server's fallback. A name that gets its first address, or another, so changes the file, which reloads HAProxy.
HAProxy's own `resolvers` do not read `/etc/hosts`.

**Tests.** `a_name_keeps_its_last_address_until_it_has_another` and `a_machines_name_comes_with_the_address_that_it_last_had`.

**Cost.** Two lookups a second. A resolver that hangs delays the following of the map by its timeout.
