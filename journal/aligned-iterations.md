# Iterations that begin together

## The problem
On [thirty quiet machines](where-the-time-goes.md#why-a-round-trip-takes-four-times-its-least), a round trip took four times its least, with a third of the cores idle. And on six, 12,000 requests a second took 18 cores.

## What the machines wait for
These are virtual machines of 8 cores, whose packets pass through a tunnel: one thread that wraps them, and two more stages that take them out of the machine. A ping, which no node touches, was timed beside each run.

| 0.7.0 | Packets that a machine sent each second | The tunnel's first thread, % busy | All of the tunnel, cores | Nodes, cores | A ping, ms | An add's median |
| --- | --- | --- | --- | --- | --- | --- |
| Six machines, 120 requests a second | 1,000 | 9 | 0.25 | 0.15 | 1.1 | 4 |
| 12,000 | 17,000 | 59 | 1.6 | 1.9 | 0.9 | 4 to 5 |
| 400,000 | 47,000 | 71 | 1.7 | 2.9 | 3.1 | 13 to 16 |
| Thirty, 2,000,000 | 50,000 | 73 | 1.9 | 2.5 | 4 to 9 | 19 to 31 |

- **The round trip is long because the tunnel has a queue.** Its one thread is nearly always at work, and the ping waits as our packets do. The nodes' own intervals add about 1 ms at each end.
- **The tunnel costs by the burst, and not by the packet.** A third of the packets cost as much as all, since each lone packet wakes all of its stages. So do the nodes: at a light load each of 9,000 iterations a second had one or two inputs.
- The loops that wait for a core beside idle ones wait for 50 to 100 µs at each wake-up. That is under a tenth of a hop.

## Options
[A scratch build](patches/iteration-switches.patch) changed the pace between runs on the same six machines. Each row is one run of 10 s, unless it has a range, and every history was clean. Hosts took under 1%.
Cores are the mean machine's, from the scheduler's own count of each thread's time, with the tunnel. Runs of one setting differed by up to a tenth.

| At 12,000 requests a second | Cores | Add: median, p99, ms | A checkout's median |
| --- | --- | --- | --- |
| 0.7.0, which does not wait at this load | 3.5 (one machine) | 4, 6 | 20 |
| An interval of 2 ms | 2.7 (one machine) | 9, 13 | 40 |
| **Iterations begin at multiples of 2.5 ms** | 2.0 | 11, 14 | 42 |
| Of 3 ms | 1.9 | 15, 17 | 60 |
| Of 4 ms | 1.7 | 15, 22 | 58 |
| Of 2 ms, and a finished sync waits for the next | 1.9 | 12, 14 | 58 |
| That, with 3 ms | 1.7 | 18, 20 | 102 |
| That, with 2 ms and two gateways on a machine | 1.9 | 12, 14 | 61 |
| That, with 2 ms and `hubs_within_cells` | 2.1 | 12 to 14, 15 to 18 | 51 to 57 |
| 4 ms, but replicas of Cart answer at once | 2.0 | 12, 14 | 75 |

| At 400,000 | Packets | Cores | A ping, ms | Add: median, p99 | A checkout's median |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 47,000 | 4.9 | 3.1 | 14, 23 | 80 |
| **Iterations begin at multiples of 2 ms** | 44,000 | 4.7 | 2.6 | 14, 21 | 82 |
| That, and a finished sync waits | 38,000 | 4.5 | 2.3 | 17, 27 | 93 |
| 0.7.0, and each thread of a client keeps to one gateway of a cell | 40,000 | 4.8 | 3.0 | 13, 22 | 75 |
| That, with no epochs | 42,000 | 4.9 | 2.8 | 14, 21 | 71 |
| That, with an interval of 2 ms for which a sync waits | 31,000 | 4.0 | 1.8 | 15, 24 | 83 |
| That, with two gateways on a machine | 26,000 | 4.1 | 1.8 | 15, 25 | 82 |
| That, with four gateways, aligned, and `hubs_within_cells` | 16,000 | 4.5 | 1.8 | 19, 39 | 95 |

| Thirty machines at 2,000,000; medians of the machines and generators that were read | Packets out, in | A ping, ms | Add's median | Checkout's |
| --- | --- | --- | --- | --- |
| 0.7.0 | 50,000, 59,000 | 6.1 | 22 | 125 |
| Multiples of 2 ms, and each thread of a client keeps to one gateway of a cell | 41,000, 53,000 | 4.8 | 18 | 112 |
| That, and clients write every 2 ms | 38,000, 40,000 | 3.9 | 17 | 105 |
| All at 3 ms, a sync waits, and hubs write every 6 ms | 26,000, 29,000 | 2.5 | 21 | 121 |

So fewer packets shorten the tunnel's queue by about as much as the waiting adds. No pace gives an add much under 17 ms there.

## The choice
**Where the nearest other machine has no round trip under 0.25 ms, a node that has anything to batch begins its iterations at multiples of 2,048 µs,** or of 3,072 from a round trip of 6 ms. This replaces "a quarter of the round trip" of [the earlier rule](packets.md#the-choice).
A machine's nodes share a clock, so they agree with no message, and their packets leave in one burst. Machines need not agree.

- "Anything to batch" is the old threshold, 500 bytes in an interval, with 100 for each packet. One client that waits for each answer stays about there.
- A finished sync ends the shorter interval. To make it wait saves 5% more, and adds a seventh to a checkout.
- The least round trip decides, since TCP's smoothed one includes our own waiting. On one computer, or a quicker network, nothing changes. The first bound was 0.5 ms, and a cell whose pings took 0.7 had once been quicker than that.
- **The price:** a lightly loaded cluster answers an add in 10 ms and not 5. `batch_ms = 1` brings back the old behaviour.
- **The interval is not 2 ms.** With that, `/proc/stat` gave from 0.4 to 5.9 busy cores for machines that all used about 1.9, because the system's tick always fell inside the burst or always outside. Every operator's graphs would have been wrong.

With the rule itself and its first bound, six machines took 13.2 cores at 12,000 a second, and 15.4 in a run in which one cell was under that bound. The final rule ran twice on another six, and then 0.6.0 twice.

| At 12,000 a second | Cores of all six | Add: median, p99, ms | A checkout's median |
| --- | --- | --- | --- |
| `5e352f38` | 20.9, 20.8 | 5, 7 to 8 | 22 |
| `8e2f02c2` | **14.8, 14.9** | 9 to 10, 12 to 13 | 37 to 38 |

## When the tunnel is full
On another thirty machines, the slowest had tunnels that were about 90% busy, and [the first runs of full length missed](where-the-time-goes.md#the-first-try). These are one run each of 30 s at 2,000,000 a second, with the medians over the generators.

| | A ping on four slow machines, ms | Add: median, p99 | Stock read | Checkout |
| --- | --- | --- | --- | --- |
| 2 ms | 9 to 12 | 28, 68 | 22, 88 | 152, 247 |
| That, and clients write every 2 ms | 9 to 12 | 26, 53 | 20, 120 | 140, 334 |
| **3 ms, a sync waits, and hubs write every 6 ms and not 3.6** | 6 to 8 | 29, 48 | 22, 43 | 164, 227 |

So from a round trip of 6 ms, the interval is 3 ms and a finished sync waits for its end. Hubs always wait 200 µs for each other hub, and not 125. The three were not timed apart on thirty machines. The last run also had no limit on admissions, which the first had not reached.

## Not kept
| | Why |
| --- | --- |
| A few gateways for each balancer | It saves a seventh of a server's packets and 1 or 2 ms, but only for clients that speak HTTP/2. HAProxy speaks HTTP/1.1 to gateways, so its requests share no packet however few it uses. And a balancer with one gateway cannot steer round a slow one. The generator is unchanged, so figures compare |
| Two gateways on eight cores | It saves 0.2 cores over HTTP/2. Behind HAProxy a gateway costs about three times as much, and two would be the limit |
| All of a cell's traffic through hubs, on the same beat | A third of the packets, no less CPU, and 4 ms more for an add |
| One process for each machine | Not built. The row above is what it could save in links, and the tunnel's cost did not follow |

## Wrong guesses
- **That the clients' 15,000 connections made the difference between six machines and thirty.** Each thread of a generator has the carts of one shard, so all but stock reads already went to six gateways.
- **That stalls of 200 to 500 ms in about one short run of three were ours.** A ping stalled for 70 to 500 ms at the same rate with no load, while a timer and a sync on the same machine never did.
