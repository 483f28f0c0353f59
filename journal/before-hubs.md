# 150 and 600 machines, before hubs

This was the first attempt, and 600 machines missed. [real-machines.md](real-machines.md) has the second, which passed.

These are one-core virtual machines with tunnelled networking, in three zones, with mutual TLS. The tunnel runs on the
machine's own core. Speeds vary between runs, and by up to a factor of 2 between machines. Every figure is a single run,
judged by the limits for a slow network, and is in `bench/results/machines-*.json` unless said otherwise.
[many-machines.md](many-machines.md) has the rehearsals on one machine.

## Results
| machines | carts | rate | for | verdict | p99, ms: view, add, stock read, checkout | a node, each second |
| --- | --- | --- | --- | --- | --- | --- |
| 150 | 2 million | 125,000/s | 60 s | **pass** | 66, 62, 80, 315 | 833 |
| 150 | 2 million | 135,000/s | 60 s | miss | 87, 77, **104**, 399 | 900 |
| 600, of which 597 served | 40 million | 250,000/s | 300 s | **miss** | 47, 46, **134**, **479** | 417 |

The limits are 100 ms, and 400 ms for a checkout. The 600 answered 249,977 requests a second, and their history of 93
million attempts broke no promise, but **they did not pass**, and we found no rate at which they do: there was time for
one run. Carts had room to spare. What missed is what goes through a leader, and only a third of the checkout and stock
machines lead. More shards for those two roles, or a shorter batch, is what we would try first.

**The rate per node is not kept.** The aim was 80% of that at 12 machines. Short trials on 12, not recorded, met the
limits at 2,667 a node, so 150 machines have about 31% of it, and 600 missed at 16%.

| | 150 at 125,000/s | 600 at 250,000/s |
| --- | --- | --- |
| cart, checkout, stock, gateway nodes | 48, 27, 18, 57 | 192, 108, 72, 228 |
| messages, and packets, between nodes for a request | 8.7, 2.2 | 10.1, 3.3 |
| CPU in the nodes' processes for a request | 107 µs | 226 µs |
| most connections: a cart node, a gateway | 62, 93 | 230, 380 |
| idle, for each node and second (from `becalm status`) | 8.9 packets, 1.6 ms of CPU | 8.3 packets, 1.6 ms |


## A flash sale, with faults
Straight afterwards, on the same cluster: 250,000/s for 110 s, with 28% of all units sold being of one item. The history
of 37 million attempts broke no promise, and 249,724 requests a second were answered.

![The flash sale with faults](../bench/results/machines-600-faults.png)

| what | what the clients saw |
| --- | --- |
| the flash sale alone | Quick requests were unmoved (p99 60 ms). The checkouts' p99 rose to about 1 s. |
| a power cut to 6 machines, two of them gateways; restarted after 15 s | The quick requests' p99 stayed near 70 ms. |
| a cart machine destroyed | Nothing. Its empty replacement came only after the load had ended, and was ready within 16 s. |
| a zone of 200 machines cut off for about 25 s | Answers dipped to 202,000/s, and were back in 5 s. Adds never fell below 57,000/s, of 70,000. Clients could still reach that zone's gateways, got 503 there and tried elsewhere, so p99 was 4 to 6 s. |
| 5 to 10 ms of delay, 5% reordered, 2% sent twice | The median rose to 90 ms; the rate held. |

Two things were not good. About 0.09% of the requests used up their retries without a final answer. And after the zone was
healed, p99 did not come back: it was still 440 ms when the run ended 38 s later. We did not find out why.

## Where the core goes
At 120,000 requests a second on 150 machines, a gateway's process used 0.10 of its core, and a cart node's 0.14. Yet the
machines were 57% and 64% busy, and the host took another 12 to 15%. So about four fifths of the cost is in carrying
packets, outside the process. With 12 machines, a gateway has one cart shard to talk to and fills its packets. With 600
it has 64 and some 1,100 requests a second, so nearly every request travels alone, whatever the node does. That is why
the rate per node falls. Routing a client to a gateway by its key would mend it; we have not built that.

The same 150 machines took 600,000 adds a second from a closed loop, whose requests come in convoys: 0.27 packets a
request, against 2.2 under Poisson arrivals. A closed-loop benchmark would have flattered us several times over.

## Who gathers the majority, and how long to batch
150 machines at 150,000/s, 10 s each after 8 s of warm-up. All three missed.

| majority gathered by | batch | messages a request | packets | view p50, ms | view p99 | checkout p99 |
| --- | --- | --- | --- | --- | --- | --- |
| the gateway | 4 ms | 6.7 | 3.0 | 44 | 148 | 389 |
| a replica (the relay) | 4 ms | 8.4 | 2.0 | 23 | 89 | 377 |
| a replica | 2 ms | 8.0 | 2.5 | 22 | 135 | 330 |

A relay adds a hop and a quarter more messages, yet halves the median, since what it sends to its two peers is batched.
A longer batch helps the tail of quick requests, and costs a checkout, with its many hops, 50 ms at the median. So the
batch became a setting, `batch_ms`; the recorded passes use 4.

## What broke at 150
- **The generators.** We gave them 8 cores each, but a machine's tunnel is one thread, and was full at 30,000 requests
  a second (p99 720 ms at 120,000/s). We went to 14 and then 28 generators, each with a stretch of the gateways.
- **Filling the shop.** With 32,000 writes in flight it all but stopped, for four minutes. A caller went around a relay
  after 100 ms, to all three replicas, which tripled the packets of a shard that was already late. Now a relay that is
  still giving outcomes gets 400 ms. The same window then ran at 600,000/s, but with more generators and a longer batch
  too, so we do not know how much that change did.

## What broke at 600
- **A closed loop finds the slowest shard.** With 57,000 writes of items in flight, and then 43,000 adds, the whole
  window piled up on a few shards, which drowned in resends (290,000 and 120,000 a second). With 12,500 in flight the
  adds ran at 550,000/s. We made the fill gentler. The cause remains: a gateway has no limit for each shard.
- **One shard never got up again.** We started 250,000/s at once, on an idle cluster. 63 cart shards coped. On the
  machines of the other, taking in packets left the node 5% of the core, with 74 MB unread in its sockets; 264 callers
  heard nothing, and resent and pinged, a message to a packet. After three minutes we stopped the run
  (`machines-600-collapsed`). Two changes followed. A peer that has gone silent now gets its messages in at most four
  writes a second (`peers/brake.rs`), and a caller whose relay is unsound takes the next replica, instead of asking all
  three. The next run also rose to its rate over the first 12 s of the warm-up, so it does not show that these alone
  cure a cold start.
- **The upgrade destroyed the data.** The build with those changes also had a new field in a stored record, and nobody
  had raised the format's number. About a hundred nodes panicked on their logs, and the others misread theirs and
  refused to serve. The number is raised now, but no test would catch the same mistake. Refilling cost the time that
  was meant for the runs listed as not done.
- **Three gateways never got connected again.** During the second fill their tunnels lost their links, and each had up
  to 2,976 overlapping attempts to dial. Neither a restart nor dialing only once a second cured it, so we dropped that
  change and stopped the three. We do not know how much of this is ours and how much the tunnel's.

The 600 ran with the brake set to act after 5 unanswered writes. It has since been raised to 12, because at low rates 5
would hold back some checkouts; that may be part of their miss here, and has not been measured.

## Twelve machines, at the end
A power cut to all twelve at 15,000/s, losing unsynced writes, broke no promise in a million attempts; they served again
5 s after it (`machines-12-power-cut`). A full-length run at 30,000/s on the same cluster then collapsed to 12,744/s
(`machines-12-at-30k`), though 32,000/s had met the limits in a short trial on other machines and an earlier commit. The
gateways' machines were 87% busy at 15,000/s already, with the processes under a fifth of that; the cause is not known. So
**there was no recorded passing rate for twelve**, and the 31% above rests on that short trial alone. (Twelve later passed
at 1,917 a node, which makes it 43%.)

## Not done then
A passing rate for 600 machines, and the search above it; 60 machines; the cost of TLS on these machines (on one machine
it is 6 to 7% of the CPU). The flash sale and the faults were a second run on the same live cluster, not the same run.
