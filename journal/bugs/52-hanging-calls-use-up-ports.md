# 52. Hanging calls stopped honest checkouts

## How it showed
For 40 s, 1,000 checkouts a second had a card for which the provider hung, beside ten honest ones. Once the window of calls was full, the honest ones took seconds or failed.
It showed only on a busy machine.

## Cause
One service could have 16,000 calls in flight, and Linux has 28,232 ports for them. It looks through every port of one parity before it tries the other. So with half of them
taken, each new connection took milliseconds, on the one thread that makes all calls.

## Fix
A node has at most as many calls in flight as half of the machine's ports, so one service has at most four fifths of those that Linux tries first.

## Test
`a_node_has_fewer_calls_in_flight_than_the_ports_that_linux_tries_first`, in `server/src/setup.rs`. The reproduction showed the bug at 08985fa on a busy machine, and did not with the fix.

## Cost
With the usual range of ports, one service can have 11,292 calls in flight from a node, where it had 16,000. A wider `net.ipv4.ip_local_port_range` gives the rest back.
Nodes that share a machine and call the same address still share its ports.

## Review
An independent review read the limit and ran its test. It found nothing, and did not rerun the reproduction.
