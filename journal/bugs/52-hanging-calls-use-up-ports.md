# 52. Hanging calls stopped honest checkouts

## How it showed
For 40 s, 1,000 checkouts a second had a card for which the provider hung, beside ten honest ones. Once the window of calls was full, the honest ones took seconds or failed.
It showed only when CPU was short.

## Cause
One service could have 16,000 calls in flight, and Linux has 28,232 ports for them. It looks through every port of one parity before it tries the other. So with half of them
taken, each new connection took milliseconds, on the one thread that makes all calls.

## Fix
A node has at most as many calls in flight as half of the machine's ports, so one service has at most four fifths of those that Linux tries first.

## Test
`a_node_has_fewer_calls_in_flight_than_the_ports_that_linux_tries_first`, in `server/src/setup.rs`.

The reproduction reports the bug if over 40 of the last 200 honest checkouts take over 2 s. On a machine busy with other work it showed the bug at `08985fa`, and at first did not with the fix.
**It then showed twice with the fix**, at a load average of 100 to 160 on 32 cores. Its control, whose smaller budget of memory keeps the window below the ports, also lost checkouts under that load.

So both commits took turns, three times, on an otherwise idle machine of 32 cores. Nine copies ran side by side, each with its own network namespace, its data in memory, and three cores (`taskset`) for its cluster, clients and provider.
In one variant the provider is called by name, and the script takes 2,500 more ports. These are the three runs' figures for the copies that had their cores to themselves:

| | commit | showed | over 2 s, of 200 | not confirmed, of 400 | CPU of the calling thread in 40 s, s |
| --- | --- | --- | --- | --- | --- |
| By address | `08985fa` | 3 of 3 | 74, 54, 60 | 28, 12, 15 | 24.8, 22.7, 24.2 |
| | `def49f6` | 0 of 3 | 0 | 0 | 6.6, 6.5, 6.0 |
| By name | `08985fa` | 1 of 3 | 65, 12, 12 | 27, 0, 14 | 22.8, 15.8, 20.2 |
| | `def49f6` | 0 of 3 | 0 | 0 | 7.5, 7.2, 6.3 |
| Control | `08985fa` | 0 of 3 | 0 | 0 | 7.0, 5.4, 5.8 |
| | `def49f6` | 0 of 3 | 0 | 0 | 6.0, 6.7, 6.1 |

The other copies shared their cores with 4 or 10 spinning processes. There it showed twice more at `08985fa`, by name with 4, and never with the fix or in the control. Those runs say less:
in most the calling thread had little to do, probably because the clients were starved too.

With the fix, no honest checkout was lost in any of the 18 runs, and a full window costs the calling thread about what the control does. We therefore put the two showings down to starvation, though we did not recreate that load.
It showed a third time at 9bf5cc4, beside the whole test suite: 29 of the last 200 honest checkouts were not confirmed. The same build on an idle machine confirmed all 400.

That was then recreated at `1374045`, by putting all nodes on one core beside spinning processes. A third variant has the same checkouts, but the provider answers them all, so no call hangs.
These are single runs, of how many of the last 200 honest checkouts took over 2 s, with the CPU seconds of the calling thread:

| Spinning processes | As reported | Control | No call hangs |
| --- | --- | --- | --- |
| 0 (two runs) | 0 (5.6 and 5.0 s) | 0 (5.4 and 5.0 s) | 0 (2.3 and 2.2 s) |
| 4 | 50 (3.6 s) | 86 (3.2 s) | 0 (1.9 s) |
| 12 | 105 (1.2 s) | 114 (1.3 s) | 84 (0.7 s) |

So it is starvation, and not ports: it shows as much in the control, from the first 10 s, before any window is full, and in the end with no hanging call at all. The calling thread never comes near the 26 s that it took at `08985fa` on the same day.
Calls that hang do take two to three times the CPU of those that are answered, so a node that is short of CPU is overloaded somewhat sooner.

## Cost
With the usual range of ports, one service can have 11,292 calls in flight from a node, where it had 16,000. A wider `net.ipv4.ip_local_port_range` gives the rest back.
Nodes that share a machine and call the same address still share its ports.

## Review
An independent review read the limit and ran its test. It found nothing, and did not rerun the reproduction.
