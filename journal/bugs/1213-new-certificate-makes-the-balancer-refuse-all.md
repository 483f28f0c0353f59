# 1213: giving gateways a certificate makes every client behind HAProxy get 400

It was found by independent testing of clients and connectors.

- **Outage until an operator edits the configuration,** with a status that clients take as final. Plain use: `[https]` is added to a cluster that already has a balancer.
- Promise: docs/operations/balancer.md, "If the gateways have a certificate, the command asks you to fill in one line".
- Seen: `status --ready` passes, and `becalm balancer` says only "Wrote haproxy.cfg". Each valid read gets 400, "This port takes HTTPS". It showed in 2 of 2 runs. The control passes. The script needs root, for a network namespace.
- Cause: the line is written only into a new file (`haproxy_starter`, crates/tools/operate/src/routing/haproxy.rs). crates/tools/cli/src/balancer.rs:44 looks only for that line, unfilled. HAProxy's checks go to the admin port, so they pass.
- Direction: fail whenever the map's `https` and the configuration disagree. By reading, the rolling restart is a gap too, since one line sets TLS for all gateways at once.

**Fix.** `becalm balancer` fails unless the configuration speaks TLS just if the gateways do. A gateway's refusal of clear text has an `Upgrade` header, and HAProxy rewords that one as 503, which covers the rolling restart.

**Tests.** `a_configuration_must_have_tls_just_if_the_gateways_do` and `a_gateway_that_wants_tls_of_haproxy_…` both failed before.

**Cost.** HAProxy tests the status of each response. Clients get 503 from the restarted gateways until the line is there, and from the others afterwards.
