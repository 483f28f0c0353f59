# Where the time goes

**The question for 30 machines:** at 2,000,000 requests a second with 100 million carts, on machines as they come, are the machines busy, is there a tail, or do they wait?
One computer cannot say, since it has no network, no slow machines and a tenth of the rate.

## Method
30 servers, 20 generators and 5 providers, all virtual machines (EPYC, family 25; 8 cores, and 4 for a provider), in the order in which they came. The servers form ten cells in three zones, with mutual TLS.
The generators use HTTP/2 and route by key, two for each cell. Each row is one run of [these commands](../bench/machines/README.md), with 30 s of warm-up and 60 s measured.
`sample` read every machine's `/proc` each second, and `breakdown` added that up. Times inside the service are from the nodes' metrics.

**The limits.** A hand-written prototype with no failover and no store spends 22 µs on a request, and these machines' network tunnel takes 12 more. So 240 cores need 17 s for the minute's 120 million requests.
The least round trip is 2 ms, and a sync takes 0.9. So a view needs 4 ms, an add 7, and a checkout, with its 20 hops and 6 syncs, 25. No floor was built for storing carts, so that limit is its own CPU time, spread evenly.

## Before batches and two tiers
This is `0b99bd8d`, with one tier, as `becalm cluster` then chose.

| Phase | Took | Limit | Half had finished | 90% | The last | Own code; kernel and packets; taken by the host; disk; idle (the median server, %) | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Starting 270 nodes | 5.0 s, and 6 s until healthy | | 4.8 s | 4.9 s | 5.0 s | Not sampled | No tail |
| Storing 100 million carts | 116 s | 43 s | 76 s | 107 s | 116 s | 35; 24; 12; 3; 23 | Slower machines. In the cell that took 107 s, the hosts took 54% and 34% of two of them |
| [2,000,000/s](../bench/results/thirty-at-2000k.json): **miss** | 1,730,000/s were answered | 7,000,000/s | | | | 39; 31; 7; 1; 16 | No cell kept its limits. The host took over 20% from ten machines, and up to 40% |
| [1,000,000/s](../bench/results/thirty-at-1000k.json): **miss** | 993,000/s were answered | | | | | 18; 24; 18; 2; 36 | Two cells refused requests throughout, one with 57%, 27% and 27% taken from its machines. In the other eight, an add's p99 was 73 to 291 ms |

| One request, ms | Limit | At 1,000,000/s: typical | The slowest 1% | At 2,000,000/s: typical | The slowest 1% |
| --- | --- | --- | --- | --- | --- |
| View | 4 | 28 | 5,865 | 414 | No answer |
| Add | 7 | 44 | 5,964 | 467 | No answer |
| Checkout, less the provider | 25 | 311 | 2,023 | 2,130 | No answer |

| µs for each answered request | At 1,000,000/s | At 2,000,000/s |
| --- | --- | --- |
| Replicas' loops | 33 | 31 |
| Gateways' loops, and hubs | 25 | 28 |
| The tunnel | 17 | 12 |
| Logs, checkpoints and fetches | 8 | 6 |
| Calls | 2 | 5 |

**What they waited for.** Not the disk: the median sync took 0.9 ms, and cores were idle with a disk request open for 2% of the time.

- **A core.** At 1,000,000/s, with a third of the cores idle, a replica's loop ran for 27% of the time and waited for a core for 18%. At 2,000,000/s, it was 45% and 33%.
- **The network, which needs a core at each end.** TCP's round trip was 10 ms on the median machine, and 36 ms on the one that lost most to its host. So a request's time is its hops: 10 ms each way and back.
  Inside the service a view took 38 ms on average, an add 58, a seal 37, the prices 70, a take 175 and its commit 67.
- **Credits.** At 1,000,000/s a quarter of the requests waited for one, and a tenth were refused after 0.9 s, on machines that were a fifth idle or more. There were 0.25 resends a request, and 0.48 at 2,000,000/s.

Which machines are slow changes within minutes. Of the five worst in the first run, two were among the five worst in the second.

**The first run's check failed:** 20,780 writes had no final answer when their generators gave up, 6,511 of them checkouts that had been charged. `available` was too low for 17,489 items, as it is while units are held.
All but three were in one cell. Three providers had run out of files, since each waiting call is a connection, and the nodes logged that connecting took too long, or that they had no port left.
That cell's calls went on failing for four minutes after the load had ended. They then all ended: `status` was healthy, with no stuck call, and the second run's history was clean. The first run's carts were not checked again.

### What follows
| Finding | So |
| --- | --- |
| At the full rate the machines are busy, at 80 µs a request against a limit of 34 | Give each less to do: batches, compiled ends, and cheaper calls |
| At half of it they wait, and two cells still refuse | Change how they coordinate. A window must follow the round trip, and a resend the measured lag |
| Two slow machines in one cell are common | Going round one slow machine is not enough. A stall must not be taken for an overload |
| A connection for each call runs out first | Calls over HTTP/2 |

## With batches, two tiers and lag
**The question:** on the same kind of machines, do cells still refuse requests while they are idle, and what does a request now cost?

This is `2ee0dfb5`, with the new default: each machine has two replicas of Cart, two of Checkout with Stock, and four gateways. The machines are others, of the same family, so the two builds did not run side by side.
There are eight providers and not five, and none ran out of files. The lower rate ran first this time. Both histories are clean.

| Phase | Took | Limit | Half had finished | 90% | The last | Own code; kernel and packets; taken by the host; disk; idle (the median server, %) | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Starting 270 nodes | 5.7 s, and 10 s until healthy | | 4.8 s | 5.0 s | 5.7 s | Not sampled | No tail |
| Storing 100 million carts | 100 s | 37 s | 82 s | 96 s | 100 s | 25; 23; 19; 3; 27 | Not traced. The hosts took up to 58% |
| [1,000,000/s](../bench/results/thirty-two-tiers-at-1000k.json): **miss** | All were answered | | | | | 21; 30; 14; 3; 30 | Slower machines. An add's p99 was 39 to 90 ms in five cells, and over 1 s in the one whose hosts took 48%, 45% and 18% |
| [2,000,000/s](../bench/results/thirty-two-tiers-at-2000k.json): **miss** | 1,826,000/s were answered | 7,000,000/s | | | | 32; 27; 10; 1; 26 | Waiting for others: takes queued, and with them the checkouts of every cell |

| One request, ms | Limit | At 1,000,000/s: typical | The slowest 1% | At 2,000,000/s: typical | The slowest 1% |
| --- | --- | --- | --- | --- | --- |
| View | 4 | 20 | 324 | 86 | No answer |
| Add | 7 | 32 | 451 | 133 | No answer |
| Checkout, less the provider | 25 | 254 | 1,851 | No answer | No answer |

| µs for each answered request | At 1,000,000/s | At 2,000,000/s |
| --- | --- | --- |
| Loops of Cart; of Checkout with Stock | 17; 22 | 11; 17 |
| Gateways' loops, and hubs | 28 | 21 |
| The tunnel | 21 | 11 |
| Logs, checkpoints and fetches | 10 | 4 |
| Calls | 2 | 1 |

**Better.** At 1,000,000/s no add or view was refused in the 40 s that the metrics cover, where a tenth had been. Resends fell from 0.25 a request to 0.08, and waits for credits from 0.27 to 0.06.
At 2,000,000/s, gateways refused 0.3% of the adds and views that they took, against 23%. The excess waited in the generators.

**Worse.** At 2,000,000/s only 488,000 checkouts were confirmed in the minute, against 2,223,000, and 458,000 were `unavailable`. A take lasted 1.6 s on average, and there were 0.78 resends a request.
A checkout takes from the leaders of several items, in any cell, so one shard of Stock that cannot keep up stops most checkouts. That is our reading, and was not traced to a shard.
The second tier now has two threads on each machine, where one tier had four for all roles. Its loops ran for 50% of the time on average and waited for a core for 20%, so on a machine that loses half to its host they are full.

**No cheaper.** At 1,000,000/s a request took 100 µs against 85, with the tunnel, whose share rose too. Probably two tiers send more packets, for each of which these machines charge, and batches are small at that rate.

### What stands in the way
| Finding | So |
| --- | --- |
| The second tier fills first, while a quarter of all cores are idle | Give it more of a machine's shards than Cart, or make a checkout cheaper. Measure one tier beside two on the same machines |
| Resends multiply in an overload | They still have fixed delays and no budget |
| A hop takes 8 ms on the median machine, and 20 to 60 on a slow one. A checkout has 20 | Its p99 cannot reach 400 ms while it meets a slow machine. Leaders leave one slow machine of three, and not two |
| The kernel and the tunnel take about half of the CPU | Fewer packets |

## With measured timeouts, and begun work first
Since those runs, timeouts follow the round trip, resends have a budget, [begun workflows go first](admitting-workflows.md), [the pace follows a slow network](packets.md), and the second tier has epochs.
All that was shown only in the simulator or on one computer, which has no tunnel, no stolen time and a tenth of the rate.

**The questions:**
1. On six machines, which layout is best: the default, three of each kind, one tier, or `hubs_within_cells`? Does it keep its limits while a machine stutters or a zone is cut off, and does stolen time behave like the stutter?
2. On 30 machines as they come, do checkouts still collapse at 2,000,000 requests a second? What is the highest rate that passes, and where does the time go?
3. Do 600 nodes still pass 250,000 a second in a flash sale, with 40 million carts?
