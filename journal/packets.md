# Fewer packets between machines

## The problem
On [30 machines](where-the-time-goes.md#with-batches-two-tiers-and-lag) at 1,000,000 requests a second, half of all CPU went to the kernel and the network's tunnel, and a round trip took 8 ms or more.
The same samples show that the tunnel follows packets more than bytes or requests. It took about 0.7 of each machine's cores then, 0.8 at twice the rate, and only 0.4 while carts were stored at four times the rate.

## What is sent
`bench/packets.py 100000`: three machines with the default layout, as loopback addresses, each with the 33,000 requests a second that it had there. This is `49f1eb60`, with no delay.

| Link | Packets a request: with data | Bare acks | Bytes in each |
| --- | --- | --- | --- |
| Checkout with Stock, among themselves | 0.21 | 0.05 | 785 |
| Gateways and Cart | 0.26 | 0.05 | 1,085 |
| Gateways and Checkout with Stock | 0.16 | 0.04 | 253 |
| Checkout with Stock, and Cart | 0.13 | 0.03 | 424 |
| Cart, among themselves | 0.02 | 0.01 | 1,564 |
| Clients | 0.21 | 0.05 | 1,688 |
| The provider | 0.07 | 0.04 | 320 |
| All | 1.06 | 0.26 | |

That is 44,000 packets a second for each machine. The 8% of requests that are checkouts or stock reads cause 55% of them. Echoes, heartbeats and credits have no packets of their own: they are in a turn's packet or its header. Hubs add up to 8,000 a second between cells.

**The least possible** within a cell is one packet for each other machine in each turn: at 1 ms, 0.06 a request. Clients and the provider add 0.37, which no node can choose.

## Options
These have a round trip of 10 ms between any two machines, through a device that costs a core, as the tunnel does. The host was shared, so trust the counts more than the times. Every history was clean.

| | Packets a request | The nodes' CPU, µs | Median, ms: view, add, checkout | p99 |
| --- | --- | --- | --- | --- |
| An interval of 1 ms | 1.13 | 64 | 22, 36, 171 | 69, 100, 285 |
| **An interval that follows the round trip** | 0.87; 0.84 | 49; 48 | 24, 38, 171; 23, 38, 170 | 52, 82, 255; 36, 55, 217 |
| That, with `hubs_within_cells` | 0.49 | 54 | 24, 40, 183 | 51, 78, 248 |
| That interval, with two gateways on a machine and not four | 0.68 | 42 | 23, 37, 164 | 31, 48, 201 |
| That interval, with one tier | 0.84 | 47 | 24, 40, 174 | 78, 112, 287 |
| 1 ms, and all traffic through the hubs, a shard's own too | 0.40 | 60 | 23, 39, 189 | 80, 107, 330 |

A run of one tier at 1 ms is left out: it fell seconds behind while the host was busy. With no delay, the new build sent 1.43 packets a request where the old had sent 1.32, and a view's median was 3.5 ms against 4.1.
That is the difference between a quiet minute and a busy one, since the interval does not change there.

## The choice
**A busy node's batch interval is a quarter of the round trip, from 1 to 3 ms.** That is what operators were told to set by hand. It saves wake-ups, syncs and writes to clients as well as packets, which holding only the writes would not.

- The round trip is TCP's own estimate, so it costs no message. It includes the wait for cores at both ends, so the interval grows when they are short.
- It is that of the *nearest* busy link to another machine. One slow machine therefore slows no other, since a majority does without it.
- It counts for at most 32 times the link's least round trip. TCP's estimate includes the time for which a peer holds its acknowledgement, and a quick network must not be taken for a slow one. Under 125 µs nothing changes.
- Nodes on one machine, as under `becalm up`, have no such link.

**`hubs_within_cells` is there, and off.** It sends two fifths fewer packets, but costs the nodes an eighth more CPU, and puts every request through one thread of each machine. [On real machines](cells.md#within-a-cell) the tunnel once cost the same with half of the packets.
A shard's replicas still talk directly, so that no election depends on a hub.

**The default still has four gateways on eight cores.** Two are cheaper at this rate. But at the target's 66,000 a second for each machine, its gateways' loops took 1.5 cores, and more when a zone is lost. `--nodes gateway=N` sets the number.

[On six machines](where-the-time-goes.md#six-machines), `hubs_within_cells` saved only a tenth of the packets. `breakdown` gives each machine's packets.

## Not done
- **Bare acknowledgements** are a fifth of the packets. Linux sends one for every second full segment, and has no lasting option against that.
- **Calls over HTTP/2** would share the provider's packets. The stand-in provider offers it only with TLS.
