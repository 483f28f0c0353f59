# 2710. HAProxy retried only at draining gateways, and took busy ones for dead

Two independent tests found these.

## Two gateways drain together
97 adds got "No gateway could be reached" in three drains, while at least four gateways served. A retry avoids only the last server, and the other that refuses has the fewest connections, so all retries went to those two until the next probe.

A draining gateway now tells probes that it is unready for half a second before it refuses connections. Its drain takes that much longer. `a_stopped_machine_is_unready_for_a_while_…` is the test.

Gateways that are *killed* together can still cause a true 503 for up to a probe's interval. `observe layer4` would end that, but an overloaded gateway refuses connections on purpose, and would lose all of its requests.

## One large read
A gateway writes a whole answer in the loop that answers probes. A key of 45 MB kept it for over two probes of 100 ms, so HAProxy ended all of its sessions, and sent the same read to the next gateway.

A probe now has a second for its answer. A dead process and an unreachable machine are found as soon as before, since those fail to connect. A new configuration has the line, and the changelog gives it to others.

**Cost.** The requests of a gateway that is frozen wait about 2 s, where [285 ms was measured](../surges-at-the-edge.md#a-silent-gateway). A read that keeps the loop for over 2 s still ends its gateway's sessions. To cure both, a gateway would have to write a long answer in steps.
