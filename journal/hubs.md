# Hubs

## The problem
On one-core virtual machines a packet costs about 35 µs at each end. Among 12 machines a node fills its packets. Among
600 a gateway has 124 shards to talk to and a few requests a second for each, so nearly every message travelled alone, and
the rate for each node fell to 16% ([before-hubs.md](before-hubs.md)). Waiting longer cannot mend that. A node needs
fewer peers.

## The design
Packets between shards go leaf → hub → hub → leaf, and all that has one next hop leaves in one write. So the packets that
a machine handles are its links divided by the batch time, *whatever the load*: three links for a replica, one for a
gateway, and about 2√N for a hub. Of the other ways, none was built or measured:

| | Why not |
| --- | --- |
| Clients go to a gateway by their key | It asks something of the load balancer, and does nothing for workflows. |
| One hub on the way, the receiver's | Every sender keeps √N links busy, each with a √Nth of its traffic. |
| A grid, in which nodes forward for each other | The same, and every replica's pause is then everybody's. |
| Hubs inside the node | It already survives loss, repeats and reordering, which is all that a hub can do to it. |

The price is machines that serve nothing (5% of 600), three times the bytes between shards, and waiting: at 4 ms a view's
median is 13 ms, a stock read's 25 and a checkout's 65, where without hubs a view takes 1 or 2. So the wait for a hub
(`hub_batch_ms`) is apart from the node's own turn (`batch_ms`), and a checkout's many hops inside shards do not pay it.

A parcel's header is 4 to 9 bytes, and there is one checksum for each frame. A hub copies a parcel into the next link's
frame, and allocates nothing for it.

## No promise depends on a hub
**Nobody is told who has moved.** Each leaf has a home and a spare, from the cluster file, and any hub dials any leaf that
it has something for. Whoever finds a link lost takes the other choice. There is no registration to go stale.

**Silence is probed, by use and not by a timer.** A way that is written to and brings nothing back gets two probes, which
the far transport echoes, and is then lost: after 0.3 s for one link, and 0.54 s for the whole way. The second must outlast
the first, or one paused hub would make thousands of pairs dial each other. It must also leave time within the 0.9 s for
which a gateway waits for a majority. An idle cluster sends no probe.

**A detour must win a race.** A leaf that has lost the way dials the peer, but sends through the hubs until that link is
open. A dead peer never opens it, and a slow one echoes first. That is what keeps overload from turning into direct traffic.

## Measured
81 processes (24 cart, 12 checkout, 12 stock, 24 gateway, 9 hubs) on 11 cores that had other work, at 10,000 requests a second,
with every history checked. No request was refused or unknown in these faults, and no promise was broken.

| For 5 to 8 s | Worst second's p99, all requests (usually 27 ms) | Dials a second, whole cluster |
| --- | --- | --- |
| a hub killed | under 100 ms | 140 |
| a hub paused | 422 ms | 5 |
| a hub cut off | 221 ms | 150 |
| every hub cut off | 840 ms, then 5 ms on direct links | 1,400 |
| the hubs cut off from each other only | 1,065 ms | 600 |
| a hub, and one replica of each of the eight cart shards | 819 ms | 600 |

Within 2 s of healing, all but 0.4% of the packets went through the hubs again. One run was overloaded by accident: other work
left it under 3 cores, and the median reached 5 s. The nodes made one dial, and no detour.

The same nodes at 30,000 requests a second, over 12 s, with and without the hubs. Packets and CPU include the hubs':

| | connections, both ends | packets a request | bytes | CPU, µs | view p50, ms | checkout p50 |
| --- | --- | --- | --- | --- | --- | --- |
| no hubs | 2,588 | 5.4 | 770 | 258 | 2.4 | 12 |
| 9 hubs | 308 | 2.4 | 1,110 | 185 | 14.5 | 74 |

With hubs the packets hardly follow the load: 61,000 a second at 10,000 requests, and 75,000 at 30,000. The hubs together used
0.38 of a core to forward 140,000 parcels a second, and 0.22 or more for 52,000. When the cores were starved (two runs, which
we discard), both layouts made 2 to 2.7 packets a request, because a process that waits for a core batches by accident.

## Dials
A node used to start an attempt every 100 ms for each peer that it could not reach, each living a second, which is how three
gateways came to have 2,976 at once. Now the gap is 10 ms for each such peer, and at least 100, so a node repeats about 100
attempts a second whatever has failed. As peers come back the gap shrinks for the rest. First attempts go at 300 a second. A
node's own shard is exempt, and a detour backs off to 0.8 s, since the hubs will notice a healing first.

## The brake, and TCP's limit
The brake (four writes a second to a silent peer) is off on links to and from hubs. They are paced already, and it would hold
up the probes that decide whether they work. The 500 ms limit on unacknowledged data stays. It is longer than it takes to
move to the spare, so it only clears away what is stale.

## Wrong guesses
- **"Both ends of a detour return together."** One returned first and answered through the hubs. The other, still writing
  directly, took that link for silent and braked it, so answers came in lumps of 250 ms just *after* a healing. A test caught it.
  Now a packet by any way releases the brake, and a lost way is probed as often as a doubtful one.
- **"Lost until an echo."** Pairs that rarely talk stayed lost long after a healing, and 15 s later made 300 needless dials.
  Trouble that is 2 s old now gets one more probe before any dial.
- **A fault that was not the one meant.** The first run of the table's last row cut off `cart-1` to `cart-8`, taken to be one
  replica of each shard, and failed: adds did not go on. But replicas are dealt in the order of names as text, so `cart-2` and
  `cart-5` share a shard, which rightly refused (11% of requests). The run above cuts off `cart-1` and `cart-10` to `cart-16`,
  which are one of each, and is otherwise the same.

## Not solved
On real machines this design had to change: see [real-machines.md](real-machines.md#what-hubs-did-and-did-not).

When no hub works, the cluster is as it was without them, and cannot carry a load that needs them. A gateway among 600 then
takes over a second to dial everyone, and may refuse requests meanwhile. That has not been run at that size.
