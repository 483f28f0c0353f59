# 12, 60, 150 and 600 machines

These are one-core virtual machines with tunnelled networking, in three zones, one node on each, with mutual TLS. The tunnel runs
on the machine's own core. Speeds vary between runs, and by up to a factor of 2 between machines. Every figure is a single run,
judged by the limits for a slow network (p99 of 100 ms, and 400 ms for a checkout). The tables' runs are in
`bench/results/machines-*.json`; "a trial" is 7 to 40 s and was not kept. They name working copies whose commits were then rebased: those for 12 and 60
machines became about `9298d9b`, those for 150 `f3ff2a7`, and those for 600 `b0aa309` without `e7025d0`.
[before-hubs.md](before-hubs.md) has the first attempt, when 600 missed, and [many-machines.md](many-machines.md) the rehearsals.

## Results
| machines | carts | rate | for | verdict | p99, ms: view, add, stock read, checkout | a node, each second |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 600,000 | 23,000/s | 60 s | **pass** | 58, 60, 70, 236 | 1,917 |
| 12 | | 26,000/s | 60 s | miss | over 4 s | |
| 60 | 2.4 million | 80,000/s | 60 s | **pass** | 66, 68, 97, 246 | 1,333 (70%) |
| 150 | 6 million | 150,000/s | 60 s | pass | 89, 92, 91, 346 | |
| 150 | | 160,000/s | 60 s | **pass** | 80, 82, 67, 324 | 1,067 (56%) |
| 150 | | 170,000/s | 60 s | miss | **124**, **127**, **139**, **451** | |
| 600 | 40 million | 250,000/s | 300 s | **pass** | 67, 68, 51, 281 | 417 (22%) |
| 600 | | 425,000/s | 60 s | miss | 98, 99.8, 81, 332; removals **100.4** | |
| 600, hubs at 5 ms | | 450,000/s | 60 s | miss | **114**, **116**, **148**, **485** | |
| 600, hubs at 5 ms | | 400,000/s | 60 s | miss | 99, **100.4**, 81, 360 | |
| 600 | | 375,000/s | 60 s | miss | **137**, **139**, **133**, 381 | |

No run broke a promise. **600 machines hold the peak, but the rate for each node is not kept**: the aim was 80% of that at 12.

**250,000/s is the highest rate that 600 passed.** The four runs above it are in the order made, and each answered at its whole
rate. Two missed by 0.4 ms, so the limit is probably near 400,000/s, which would be 35%. The last was meant to be safe, and was
the worst. It began on nodes just restarted, while the generators were still checking the run before, and they lagged
twice as much; we do not know which of these mattered, or whether the hosts had grown busier. Then the machines' time was up.
The generators were not the limit in the other three: their own lag had a p99 under 3 ms.

| | 12 at 23,000/s | 60 at 80,000/s | 150 at 160,000/s | 600 at 250,000/s | 600 at 425,000/s |
| --- | --- | --- | --- | --- | --- |
| cart, checkout, stock, gateway, hub nodes | 3, 3, 3, 3, 0 | 15, 12, 9, 18, 6 | 27, 30, 33, 42, 18 | 81, 168, 156, 144, 51 | the same |
| `batch_ms`, `hub_batch_ms` | 3 | 2, 5 | 2, 6 | 2, 7 | |
| through the hubs | | all | all but gateway-stock | gateway-cart, checkout-stock | |
| messages, and writes to sockets, between nodes for a request | 5.8, 0.5 | 7.9, 0.5 | 8.4, 0.8 | 9.1, 2.2 | 8.7, 1.4 |
| CPU in the nodes' processes for a request | 58 µs | 100 µs | 125 µs | 276 µs | 182 µs |

Full-length runs at 19,500/s and 21,000/s on twelve passed too, and were not kept. Twelve machines can be
split only one way, and their three gateways are the limit, at 7,700 requests a second each. The three
cart machines were a fifth busy. So the baseline is not a low one, but a better split of twelve would be higher still.

## The big run
One run: 30 s of warm-up, 300 s at 250,000/s, and then 290 s of a flash sale at the same rate, in which about 29% of the units
sold were of one item. Its 180 million attempts broke no promise, and every request got a final answer.

![600 machines: the peak, then a flash sale with faults](../bench/results/machines-600.png)

| what | what the clients saw |
| --- | --- |
| the flash sale alone | Nothing: p99 stayed under 78 ms, and the checkouts' under 370. |
| a power cut to 6: two hubs, a gateway, a cart node and two leaders | p99 was 254 ms for one second, and the checkouts' about 1 s for four. The gateway, when it was back, refused its share for 4 s; our clients do not ask whether it is ready. |
| a cart machine destroyed, and replaced | Nothing. The empty machine came after 68 s, and caught up with a shard of over 1.5 million carts in 41 s. |
| a zone of 200 cut off for about 20 s | Answers dipped to 203,000/s for 2 s, and adds to 50,000/s of 70,000. Clients could still reach that zone's gateways, got 503 there and tried elsewhere, so p99 was 2 s. It was 89 ms within 5 s of the healing. |
| 5 to 10 ms of delay on each hop, 5% reordered, 2% sent twice | The median rose to 135 ms, and p99 to 240. The rate held. |

The checkouts' p99 stepped from 220 to about 300 ms at second 130, with no fault. We did not find out why.

## What hubs did, and did not
[Hubs](hubs.md) took 150 machines from 125,000/s to 160,000/s, together with the other changes since. On 60, a trial with the
hubs taken out (54 nodes) missed at 80,000/s. But trials on 60 suggested that, as first built, they would not pass
at 600 at any rate:

- A machine handles about 3,500 packets a second to different peers, each way. A hub with 14 links at 4 ms was at that, and
  2 ms was *slower*. Among 600 a hub would have 40 links, and need 11 ms.
- A stock read makes two round trips, one after the other. With hubs at 8 ms, and lightly loaded, its p99 was already 100 ms.

Three changes followed, and all are in the big run:

| | Why |
| --- | --- |
| `through_hubs` names the pairs of roles that use them | Stock reads are 5% of the requests. Going directly took their median from 65 ms to 25 at 150 machines. |
| A caller's relay is in its own zone | A gateway's hub then has links to a third of the cart hubs. |
| `serves` keeps a hub for one role | Shared out by the number of nodes, most hubs went to checkout and stock, where two nodes in three are followers. |

Sending *only* gateway-cart through the hubs was tried too: at 150 machines the checkout leaders were full at 130,000/s.

What is left is the gateway. Each request costs it two packets whatever we do, and once an answer takes over 40 ms, TCP
acknowledges the request separately: at 3,900 requests a second and a median of 41 ms, a gateway sent 7,000 packets. The hubs'
delay puts the median just there. So a gateway that passes 7,700 a second among 12 passes 3,800 among 150. At 600 the tail
was a few machines': at 450,000/s one generator, with three gateways, saw a p99 of 1.2 s, and half of them under 90 ms.

## Overload on twelve
Earlier, 30,000/s had collapsed to 12,744/s. We suspected resends, and made them [wait for a queue](resends.md). That was
not the cause. The trials, each with a surge from 15,000/s to twice that or a little more:

| connections that clients may open to each gateway | during the surge | after it |
| --- | --- | --- |
| 6,000 | about 29,000/s answered, and the rest refused | within the limits in 5 s |
| 16,000, all from one generator | nothing: the *generator* stalled for seconds, probably in finding free ports | no recovery |
| 22,000, which is over the gateway's limit on files | next to nothing | **no recovery in 14 s** |

In the last, a gateway's machine took in 35,000 packets and 6,500 new connections a second, and its process got 14% of the core.
Attempts time out, their connections are closed, and each retry opens another. A refusal costs that machine as much as an answer,
so admission cannot help; leaving the surplus unaccepted, and refusing it at once, did equally badly. The earlier run allowed
21,000 connections a gateway, so this is very likely what it was. **It is not mended.** On such machines, put a balancer with a
bounded pool in front. All recorded runs here allowed 4,000 or fewer for each gateway.

## A slow disk
Twelve machines at 16,000/s, 70% of their passing rate, for 20 s, with one disk capped at 50 operations a second.

| the slow disk | add p99, p99.9, ms | view | checkout p50, p99 |
| --- | --- | --- | --- |
| none | 44, 51 | 41, 49 | 125, 177 |
| a cart node's | 39, 45 | 38, 50 | 126, 172 |
| the checkout leader's | 42, 48 | 40, 45 | **1,376, 3,883** |
| the stock leader's | 41, 46 | 38, 44 | **461, 688** |

Adds and views do not notice, though these machines miss a p99 of 20 ms even with no fault. Checkouts do: a leader applies nothing
before its own disk has it, and gives way only when a sync takes a whole second.

## The cost of TLS
One pair of trials, on twelve machines at 16,000/s: 77 µs of CPU a request in the nodes' processes with it, and 68 without. The
machines as a whole were 9% busier. The leaders fell on different machines in the two, so this is rough.

## Wrong guesses
- **"p99 rises every 10 s, so it is TCP's BBR probing."** We had printed every fifth second. The period was 2 s. It shows
  at 150 machines, with and without hubs, and not at 12 or 600; we found nothing of ours with that period.
- **"A shorter batch at the hubs will bring the median under 40 ms."** From 7 ms to 5 gained 3.6 ms, and the tail no better.
- **Three trials stalled at their tenth second.** That was when our own sampler started Python on a machine that was full.
