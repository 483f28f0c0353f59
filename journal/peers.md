# TCP that does not back off

**The problem.** Adds must go on within a second of a fault. But during a partition TCP doubles its timeout, so after
8 s of it a connection may stay silent for several more, and then deliver everything that nobody is waiting for. A
`connect` does the same with its SYN. The node's protocols already retry, so the transport should drop, not delay.

**What it does.** A connection whose data goes unacknowledged for 500 ms, plus some round trips, is reset. Packets wait
in our queue, not the kernel's, and expire after 500 ms. A new attempt to connect starts every 100 ms, and each lives
for a second. Attempts that are merely short would never succeed on a link whose round trip is longer than they are.
(The 100 ms now stretch when more than ten peers are out of reach; see [hubs.md](hubs.md#dials).)

**Measured** with a firewall rule that cut two of a shard's three replicas off, and an add every 20 ms. From healing to
the first acknowledged add, in two runs:

| the partition lasted | 0.3 s | 1 s | 3.3 s | 8.1 s |
| --- | --- | --- | --- | --- |
| first add | 300, 294 ms | at once | at once | 23, 35 ms |

The short partition is the slow one: its connection is still alive, and waits for TCP's second retransmission.

**One connection for a pair**, so that replies carry TCP's acknowledgements. If both sides dial at once, both
connections stay, and both sides send on the one that the lower id dialed. That needs no negotiation. Each hello names
its process, so a peer that lost power replaces its old connections instead of waiting for them to time out.
