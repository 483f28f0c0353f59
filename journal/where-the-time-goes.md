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

This is `61d550f4`, on machines as they came. Each row is one run, and its file has the commands. The limits are those for a slow network. **No checked history broke a promise.** One run, below, could not be checked.

### Six machines
Four were Zen 3 and two Zen 4. Each layout had 5 million carts of its own, and ran for 15 s after 8 s of warm-up, in this order. CPU is all that the machines used, with the tunnel.

| Layout | Requests a second | Verdict | p99, ms: view, add, stock read, checkout | µs a request | Packets a request | The most that hosts took, % |
| --- | --- | --- | --- | --- | --- | --- |
| [The default](../bench/results/six-default-at-400k.json): 2, 2 and 4 gateways | 400,000 | miss | 100, 126, 133, 459 | 66 | 1.21 | 39, 20 |
| [3, 3 and 3](../bench/results/six-three-of-each-at-400k.json) | 400,000 | pass | 51, 74, 78, 295 | 73 | 1.22 | 13, 11 |
| [One tier](../bench/results/six-one-tier-at-400k.json) | 400,000 | pass | 51, 68, 73, 251 | 73 | 1.21 | 16, 6 |
| [`hubs_within_cells`](../bench/results/six-hubs-at-400k.json) | 400,000 | miss | 140, 167, 208, 684 | 73 | 1.09 | 20, 4 |
| [One tier](../bench/results/six-one-tier-at-480k.json) | 480,000 | miss | 104, 148, 183, 799 | 61 | 1.03 | 47, 5 |
| [3, 3 and 3](../bench/results/six-three-of-each-at-480k.json) | 480,000 | pass | 55, 80, 93, 383 | 66 | 1.13 | 12, 2 |
| [The default](../bench/results/six-default-at-480k.json) | 480,000 | pass | 57, 82, 93, 307 | 62 | 1.06 | 13, 12 |

**The verdict follows the hosts, and not the layout.** Of these runs, each in which a host took 20% or more missed, and every other passed. So the default stays.
Three of each, [which we had advised](admitting-workflows.md#dividing-a-machines-cores), cost more CPU and gained nothing that these runs can show. Hubs saved a tenth of the packets, where one computer had shown two fifths.
On quiet machines the peak is about 480,000, or 80,000 for each: stock reads were within 7 ms of their limit.

**The stutter misses the scorecard's row 1.** With three of each at 220,000/s, [the p99s](../bench/results/six-stutter.json) were 60, 84, 96 and 299 ms, against [34, 48, 52 and 201](../bench/results/six-healthy.json) when healthy. That is up to 1.85 times, where 1.5 is allowed. Nothing failed, and the workload's limits held.

**Stolen time behaves like the stutter, but is harsher.** Both get a replica marked as lagging, slow its cell's adds and everybody's stock reads, and cause no refusal.
Stopped for half of the time, a machine made its cell's adds take 95 ms at p99, against 50 in the other cell. Losing 47% to its host, one made them take 170 against 60, at twice the rate and with one tier.
The stutter spares the machine's kernel and tunnel, and strikes one machine of a cell. Hosts spare neither, and often strike two.

### Thirty machines
These were all Zen 4, with the default layout and 100 million carts. The data was on the machines' root disks, since 8 GiB is too little, so syncs are not those of the earlier runs.
For the loads, the three middle columns are an add's p99 at the median generator, the 90% one and the worst. The generators' own machines were not sampled.

| Phase | Took | Limit | Half had finished | 90% | The last | Own code; kernel and packets; taken by the host; disk; idle (the median server, %) | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Starting 270 nodes, until a generator saw them healthy | 18 s | | 11 s | 14 s | 18 s | Not sampled | Not traced |
| Storing 100 million carts | 118 s | 46 s | 82 s | 115 s | 118 s | 27; 24; 13; 2; 30 | Slower machines. The last cell's hosts took 52%, 35% and 5% |
| [500,000/s](../bench/results/thirty-measured-timeouts-at-500k.json): **miss,** by 2 ms in stock reads | All were answered | | 67 ms | 126 ms | 137 ms | 18; 29; 10; 2; 39 | Slower machines. Five cells had one that lost 20% or more |
| [1,000,000/s](../bench/results/thirty-measured-timeouts-at-1000k.json): **miss** | 999,700/s were answered | | 106 ms | 506 ms | 1,368 ms | 20; 28; 13; 2; 34 | Slower machines: the slowest cell lost 46%, 37% and 25%. The very last was a generator that itself stalled, and had all the unanswered requests |
| [2,000,000/s](../bench/results/thirty-measured-timeouts-at-2000k.json): **miss** | 1,967,000/s were answered | 7,000,000/s | 205 ms | 639 ms | No answer | 33; 32; 8; 1; 25 | Waiting for others: one cell's shards of Stock collapsed |

| One request, ms | Limit | At 500,000/s: typical | The slowest 1% | At 1,000,000/s: typical | The slowest 1% | At 2,000,000/s: typical | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| View | 4 | 17 | 77 | 27 | 266 | 40 | No answer |
| Add | 7 | 26 | 94 | 40 | 340 | 61 | No answer |
| Stock read | | 29 | 102 | 45 | 375 | 90 | No answer |
| Checkout, less the provider | 25 | 148 | 328 | 257 | 1,098 | 897 | No answer |

| µs for each answered request | At 500,000/s | At 1,000,000/s | At 2,000,000/s |
| --- | --- | --- | --- |
| Loops of Cart; of Checkout with Stock | 28; 37 | 15; 20 | 10; 16 |
| Gateways' loops, and hubs | 47 | 26 | 18 |
| The tunnel, and other programs | 43 | 21 | 12 |
| Logs, checkpoints, compactions and fetches | 19 | 10 | 10 |
| Calls | 3 | 1 | 1 |
| All, against a limit of 34 | 176 | 93 | 66 |
| Packets that the median machine sent each second | 63,000 | 75,000 | 105,000 |

**Better.** At 2,000,000/s, 2,899,000 checkouts were confirmed in the minute, against 488,000, and there were 0.28 resends a request, against 0.78. At 1,000,000/s nothing was refused, and there were 0.03 resends a request, against 0.08.
In [a second, short run](../bench/results/thirty-measured-timeouts-at-2000k-short.json) at 2,000,000/s, no host took over 33% on average. It confirmed 59,000 checkouts a second, and none was `unavailable`. There were 0.05 resends a request.
On average a seal then took 36 ms, the prices 117, a take 237 and its commit 91. It still missed by far: an add's p99 was 1.3 s, and a checkout's 6.9 s.

### Why 360,000 checkouts were still `unavailable`
From the 10th to the 50th second of the full run at 2,000,000/s, the hosts took about 20%, 30% and 52% from the three machines of one cell. That cell has two of the 20 shards of Stock. These are from the 30th to the 50th second.

| A replica of Checkout with Stock | The median one | The three of the worse shard |
| --- | --- | --- |
| Log batches a second | 137 | **2** |
| Messages sent a second | 67,000 | **288,000 to 370,000,** of 14 to 28 bytes |
| RPCs in flight at the end | 5,000 | **140,000,** 5,500, and **97,000 at one that led no group** |
| Resends a second | 5,300 | 400 to 2,000 |

The shard added at most 32 entries to a log in 20 s, where a healthy replica added 5,000. The tier's leaders resent 291,000 times a second and the gateways 286,000, though most grants elsewhere were whole. So one shard collapsed, and not the tier.
Confirmations fell to 36,000 a second. They were back over 50,000 within about 10 s of the worst host's recovery, but refusals went on until the load ended.

The rest is from reading the code, and **has not been reproduced.**
1. A replica that leads nothing has RPCs only on others' behalf (`Owner::Coordinator`). It begins a new one for each copy of a forwarded request. These skip its windows, and nothing limits their number.
2. For a request that is meant for a leader, it also sends `NotLeader` and `RelayedGrant`. So each copy costs three small messages, and then work at the leader.
3. Resends have no budget if they are settlements, if their receiver has answered nothing for a timeout, or if its shard has an absent replica. A shard whose iterations last half a second may meet all three, at 60 leaders and 120 gateways at once.

Which of those exemptions let most copies through is not known.

### 630 nodes
The same 30 machines each had five replicas of each tier, ten gateways and a hub, with `--memory 768MiB`. The median generator saw them healthy after 20 s, and the last after 29 s, which includes deleting the last cluster. 40 million carts were stored in 65 s.

| A flash sale at 250,000/s | Verdict | p99, ms: view, add, stock read, checkout | The longest |
| --- | --- | --- | --- |
| [For 60 s](../bench/results/nodes-630-at-250k.json) | **Miss.** All were answered | 117, 150, 186, 594 | 745, 791, 1,081, 1,909 |
| [For 50 s, with a zone cut off for 20 s](../bench/results/nodes-630-zone-cut.json) | **Row 5 misses.** All were answered, and 71 attempts refused | 213, 237, 401, 1,188 | 1,360, 1,548, 2,212, 3,588 |

A request cost 460 µs and 3.3 packets between nodes, since 21 nodes on each machine leave little to batch. Each loop waited for a core for longer than it ran, with a quarter of the cores idle. Hosts took up to 65%.

### What failed, and was not run
- **A zone cut on six machines is void, and its history was not checked.** Another layout's data was still on the 8 GiB disks, which reached their margin. Writes were refused, so the generators could not settle, and we stopped them. Two starts had failed for that reason too.
- **A zone cut among 270 nodes missed its load,** which began 40 s after its command. [What is left](../bench/results/thirty-measured-timeouts-flash.json) is a flash sale at 500,000/s, which missed: 110, 136, 153 and 481 ms.
- Row 4, a cold start, a split and a power cut were not run. Nor was any rate under 500,000/s on 270 nodes, so **no passing rate is known for 30 machines** on this build. An earlier release [passed 750,000/s](../bench/results/cells-30-at-750k.json) on machines that were picked. Row 5 has no run on six, only [its healthy half](../bench/results/six-flash.json).

### What stands in the way
| Finding | So |
| --- | --- |
| One cell with three slow machines turns a tenth of all checkouts `unavailable`, and its replicas spend their time on copies | Limit the work that a replica does for others, and drop a copy of what it is already forwarding. Give resends to a silent shard a budget. First reproduce it in the simulator, with 180 callers |
| Six quiet machines pass 80,000/s each, and thirty as they come miss at 17,000 each. In every run on thirty, some host took a quarter or more, and every stock read and checkout may meet it | The tail is the limit, and not the CPU. Moving leaders within a cell is not enough where two or three of its machines are slow. Shards would have to leave them |
| A quarter of the rate still takes two thirds of the CPU and 60% of the packets. A round trip takes 8 to 12 ms, where 2 is the least | The cost is for each turn and link, and not for each request. Fewer links would help, and hubs within a cell did not |
| At 2,000,000/s a request costs 66 µs, within twice the limit, and a quarter of the cores are idle. Yet each loop waits for a core for a fifth of the time | Why they wait beside idle cores was not traced. Probably they all wake at once, on cores that the host must first give back |

## With bounded copies
Since those runs, [work for others is bounded, and copies for a silent leader have a budget](copies-for-a-slow-shard.md). That was shown only in scripted tests. One computer has no tunnel, no stolen time and a quarter of the rate.

**The questions:**
1. On six machines, do the scorecard's rows 1, 4 and 5 hold, and a cold start, and a split under load? Only the first has a valid run.
2. Do over 600 nodes pass 250,000 a second in a flash sale, with 40 million carts, if each machine has only the nine nodes that suit it? That takes 69 machines.
3. On 30 machines as they come, does a slow cell still collapse at 2,000,000 requests a second? If not, what do a power cut and a lost zone do? What is the highest rate that passes?
4. Do twelve machines keep 80% of three machines' rate for each core?

This is `3685d63a`, on machines as they came, in the default layout. Each row is one run, and its file has the commands. The limits are those for a slow network. **None of the 21 checked histories broke a promise.** One run, below, could not be checked.
These hosts were busier than the last: in the runs on thirty they took 12 to 26% from the median machine, and up to 59%. So no latency here compares with an earlier one. Two of our own clusters often ran at once, on machines of their own.

### Six machines, some of them slow
C is the 480,000/s that six once passed. Hosts took over 20% from two or three of the six in each healthy run, and those missed the workload's limits themselves.

| Run | Requests a second | p99, ms: view, add, stock read, checkout | The most that hosts took, % | Verdict |
| --- | --- | --- | --- | --- |
| [Healthy](../bench/results/six-at-240k.json) | 240,000 | 63, 93, 93, 725 | 36, 33 | |
| [Row 1:](../bench/results/six-one-stutters.json) one stutters | 240,000 | 99, 142, 112, 498 | 42, 33 | **Miss:** views and adds take 1.58 and 1.53 times as long. Nothing failed |
| [A flash sale](../bench/results/six-flash-at-240k.json) | 240,000 | 72, 105, 83, 426 | 43, 25 | |
| [Row 4:](../bench/results/six-stutter-in-turn.json) each stutters in turn | 240,000 | 94, 125, 157, 811 | 39, 30 | Pass, at up to 1.9 times. 476 attempts were refused. Needless handovers were not judged, since hosts made real ones |
| [A flash sale](../bench/results/six-grown-flash.json), on the six that grew below | 288,000 | 137, 195, 190, 770 | 33, 32 | |
| [Row 5:](../bench/results/six-grown-zone-cut.json) a zone of those is cut off for 18 s | 288,000 | 1,212, 1,327, 1,229, 2,007 | 47, 27 | **Miss:** 956 requests had no answer. A survivor lost 47%, and the p99 was mostly over 1 s until the cut ended |
| [Row 5,](../bench/results/six-zone-cut-short-of-disk.json) earlier, on the first six | 288,000 | 457, 975, 463, 782 | 36, 19 | **Miss:** the cut's first two seconds had p99s of 1.1 and 0.6 s. It was then 76 to 168 ms, until a survivor's small disk reached its margin |
| [A cold start](../bench/results/six-cold-start.json) | 384,000 | 89, 123, 175, 827 | 46, 25 | **Miss:** 36,058 attempts were refused, nearly all in the first 3 s. The p99 was 68 ms in the sixth |
| [Three grow to six](../bench/results/three-grow-to-six.json), with 10 million carts | 144,000 | 2,163, 2,015, 991, 2,572 | 48, 34 | **Miss:** 436,328 were refused, nearly all in two bursts of 3 and 4 s. It took 233 s, and its last two steps outlasted the load |

### 621 nodes on 69 machines, and 270 on thirty
Each machine has two replicas of each tier, four gateways and a hub. For the loads, the three middle columns are an add's p99 at the median generator, the 90% one and the worst. The thirty kept their data on their root disks.

| Phase | Took | Limit | Half had finished | 90% | The last | Own code; kernel and packets; taken by the host; disk; idle (the median server, %) | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Starting 621 nodes, until a generator saw them healthy | 65 s | | 16 s | 21 s | 65 s | Not sampled | The last was the one that ran `init`. Not traced |
| Storing 40 million carts | 66 s | | 52 s | 62 s | 66 s | Not added up | Not traced |
| [A flash sale at 250,000/s](../bench/results/nodes-621-at-250k.json): **miss** | All were answered | | 79 ms | 159 ms | 196 ms | 12; 27; 15; 8; 34 | Slower machines. Six of ten generators passed. The worst cell lost 60%, 48% and 37% |
| Starting 270 nodes, likewise | 20 s | | 16 s | 17 s | 20 s | Not sampled | No tail |
| Storing 100 million carts | 122 s | 44 s | 84 s | 120 s | 122 s | 18; 18; 19; 1; 44 | Probably slower machines: 14 lost 20% or more |
| [60,000/s](../bench/results/thirty-bounded-copies-at-60k.json): **miss,** by 20 ms in checkouts | All were answered | | 72 ms | 112 ms | 122 ms | 11; 24; 26; 3; 36 | Slower machines. Twenty lost 20% or more, and one cell 44%, 42% and 26% |
| [200,000/s](../bench/results/thirty-bounded-copies-at-200k.json): **miss** | All but two were answered | | 75 ms | 186 ms | 449 ms | 12; 26; 25; 3; 35 | Slower machines. One cell lost 50%, 39% and 23% |
| [500,000/s](../bench/results/thirty-bounded-copies-at-500k.json): **miss** | All were answered | | 124 ms | 344 ms | 379 ms | 17; 27; 17; 2; 36 | Slower machines. One cell lost 45%, 39% and 19% |
| [2,000,000/s](../bench/results/thirty-bounded-copies-at-2000k.json): **miss** | 1,975,000/s were answered | 7,000,000/s | 446 ms | No answer | No answer | 28; 29; 16; 1; 23 | Slower machines. Two cells each had two that lost 35% or more |
| [That in a flash sale, with a power cut and a zone cut off](../bench/results/thirty-bounded-copies-faults.json): **miss** | 1,839,000/s were answered | | 573 ms | No answer | No answer | 30; 28; 12; 1; 26 | Waiting for others: some shards of Stock committed only a few long entries a second |

| One request, ms | Limit | 621 nodes at 250,000/s: typical | The slowest 1% | 270 at 60,000/s: typical | The slowest 1% | At 500,000/s: typical | The slowest 1% | At 2,000,000/s: typical | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| View | 4 | 14 | 111 | 15 | 63 | 24 | 203 | 69 | No answer |
| Add | 7 | 21 | 136 | 24 | 88 | 37 | 248 | 100 | No answer |
| Stock read | | 16 | 110 | 17 | 77 | 28 | 198 | 110 | No answer |
| Checkout, less the provider | 25 | 133 | 451 | 147 | 420 | 247 | 774 | 864 | No answer |

| µs for each answered request | 621 nodes at 250,000/s | 270 at 60,000/s | At 200,000/s | At 500,000/s | At 2,000,000/s |
| --- | --- | --- | --- | --- | --- |
| Loops of Cart; of Checkout with Stock | 102; 126 | 185; 215 | 57; 70 | 28; 35 | 10; 13 |
| Gateways' loops, and hubs | 176 | 309 | 101 | 44 | 16 |
| The tunnel, and other programs | 150 | 266 | 88 | 40 | 11 |
| Logs, checkpoints, compactions and fetches | 68 | 161 | 46 | 18 | 5 |
| Calls | 4 | 6 | 4 | 3 | 1 |
| All, against a limit of 34 | 626 | 1,142 | 366 | 167 | 56 |
| Packets that the median machine sent each second | 33,000 | 24,000 | 39,000 | 48,000 | 98,000 |

**No shard was swamped by copies.** These are from the 30th to the 50th second at 2,000,000/s, but for the checkouts, which are the minute's. The machines differ, and this time no cell had three that lost 20%.

| | `61d550f4` | Now |
| --- | --- | --- |
| Checkouts confirmed; `unavailable` | 2,899,000; 360,000 | 3,434,000; **9,185** |
| Resends a request | 0.28 | 0.08 |
| The most messages that a replica of Stock sent in a second | 370,000 | 106,000 |
| The most RPCs that one had in flight | 140,000 | 3,352 |

The share of checkouts that were `unavailable` is 0.24%, which is still over the 0.1% allowed.

### Why checkouts still collapse when a zone is lost
With a zone cut off at that rate, confirmations fell from 45,000 a second to 15,000, and **were still there 20 s after it was back.** 344,000 checkouts were `unavailable`, and a third had no answer. These are from 20 s that include most of the cut.

| A replica of Checkout with Stock | Two busy ones | The six that were not cut off, of three stalled shards |
| --- | --- | --- |
| Log batches a second | 115 and 117 | **2 to 5** |
| Bytes in each | About 83,000 | **750,000 to 1,300,000** |
| Bytes logged a second | 9 to 10 million | 1.3 to 5 million |
| Cores that it used | 0.7 | 0.2 to 0.5 |
| Its grant, of 4,096 | 191 and 84 | Mostly whole |
| TCP's round trip, ms | 15 and 18 | 25 to 140 |

So those shards were idle, and waited for their own logs. The rest is from reading the code, and **has not been reproduced.**

1. A leader has two entries in flight, so after one slow commit the next entry is large. It is closed only at 4 MiB.
2. An append of over 512 KiB is a long message. Those go one at a time for all of a shard's groups, each from a window of 128 KiB, and a window counts only what arrived in the last 0.2 s.
3. So an entry of 1 MB takes four round trips or more, and the next grows as large meanwhile. The grant stays whole, since the loop rests.

The earlier collapse also had two log batches a second. It may have had this cause beneath its copies.

### Twelve machines against three
These ran side by side, for 20 s after 10 s, with a million carts for each machine.

| Machines | Requests a second, and for each machine | Verdict | p99, ms: view, add, stock read, checkout | µs a request | The most that hosts took, % |
| --- | --- | --- | --- | --- | --- |
| 3 | [150,000; 50,000](../bench/results/three-at-150k.json) | Pass | 51, 62, 78, 228 | 74 | 6, 5 |
| 3 | [195,000; 65,000](../bench/results/three-at-195k.json) | Miss | 56, 83, 161, 1,098 | 58 | 28, 15 |
| 3 | [240,000; 80,000](../bench/results/three-at-240k.json) | Miss | 74, 106, 102, 461 | 50 | 24, 11 |
| 12 | [300,000; 25,000](../bench/results/twelve-at-300k.json) | Miss | 148, 187, 157, 643 | 105 | 59, 44 |
| 12 | [600,000; 50,000](../bench/results/twelve-at-600k.json) | Miss | 132, 168, 140, 494 | 63 | 60, 52 |
| 12 | [960,000; 80,000](../bench/results/twelve-at-960k.json) | Miss | 317, 352, 262, 799 | 45 | 53, 41 |

**The target of 80% is missed,** since twelve passed no rate. They answered every request at each, and at the same rate for each machine used no more CPU than three did. Again only the run in which no host took 20% passed.

### What failed, and wrong guesses
- **The first growth is void, and its history was not checked.** Ten million carts took half of the 8 GiB disks. `scale` waited for room, the disks then reached their margin, and the generators could not finish.
- A second attempt hung in its start, probably since the first `scale` was still running, which `step stop` does not end.
- **That nine nodes on a machine would make 600 nodes cheap.** A request cost 626 µs and 3.9 packets, against 460 and 3.3 with 21 on each. A node that is less busy batches less.
- **That a low rate must pass.** At 60,000/s the thirty still used over a third of their cores, and hosts took more from them than at 2,000,000/s.
- The target's five minutes at 2,000,000/s were not run, since one minute missed.

### What stands in the way
| Finding | So |
| --- | --- |
| A shard whose entries have grown over 512 KiB may never get back to short ones | Reproduce it with a round trip of 100 ms. Then close entries below that size and keep more in flight, or let long appends follow each other at the link's pace |
| No rate passes while cells have two machines that lose a third or more | Shards would have to leave slow machines, or the machines must have their cores to themselves |
| A thirtieth of the rate takes three fifths of the CPU | The cost is for each wake-up. A quiet node on a slow network could wait as a busy one does, which would add little to a round trip of 10 ms |

## Why a round trip takes four times its least
On thirty quiet machines, `5e352f38` answered 2,000,000 requests a second with a third of the cores idle, and TCP's round trip was 11 ms where 3 is the least. One computer has no tunnel, and its cores never halt between packets.

**The questions, for six machines:** how much of that round trip is the network's, and how much the nodes' own pace? What do clients' connections, the number of processes, and turns that begin together each change? What makes 12,000 requests a second take 18 cores?

Six machines passed 130,000 requests a second each, twice the target's share. So **the question for thirty** is what they add: five times the clients' connections, hubs that write to 29 others, and checkouts that mostly leave their cell.

**The answer is the queue of the machines' tunnel.** [The entry on aligned iterations](aligned-iterations.md) has those runs, which were short.

## With aligned iterations and one limit on admissions
**The questions for thirty machines:** does 2,000,000 a second pass at full length, three times and for five minutes, and does `5e352f38` on the same machines? What is the highest rate that passes? Do 630 nodes pass 250,000 a second in a flash sale? Do checkouts still collapse after a zone is cut off?

Each machine has 8 cores of an EPYC of family 26, which is newer than those of the sections above. **Hosts took under 1%,** but for 1.1% from one machine at 3,000,000. The generators' machines also ran the providers.
So these runs do not compare with the earlier ones, and only the first table has an old build beside a new one. No checked history broke a promise.

### The first try
These had 18 generators and 100 million carts. Their summaries were deleted by mistake before they were merged, so each cell is the range over the generators, and stock was not checked.

| At 2,000,000/s for 60 s | Generators within the limits | Add: median; p99, ms | Checkout: median; p99 |
| --- | --- | --- | --- |
| `5e352f38` | 16 of 18 | 22 to 34; 39 to 144 | 139 to 180; 233 to 473 |
| `b0865062`, with intervals of 2 ms | 11 of 18 | 20 to 36; 32 to 131 | 115 to 171; 184 to 2,130 |
| The same again | 12 of 18 | 24 to 39; 40 to 1,278 | 137 to 193; 213 to 1,540 |

**So the new build was no better, and its checkouts' tail was worse.** On the slowest machines the tunnel's thread was about 90% busy, and a ping took 9 to 13 ms. Two things followed.
- Longer intervals [give the tunnel room](aligned-iterations.md#when-the-tunnel-is-full).
- The checkouts of 2 s are probably handovers. A replica on such a machine is judged to lag, and since 0.7.0 [holds its group's calls back](bugs/2784-handover-holds-back-all-calls.md) for up to 2 s before it gives the group up. **That is not fixed.**
  We first blamed the new limit on admissions. A scratch build logged no limit at all, and the tail stayed with it turned off, in a run whose logs had such handovers.

### The second try
This is `8e2f02c2`, on other machines. `5e352f38` was not run on them, **so we cannot say that it would have missed.** The first run had 16 generators, and the others 18.

| Run | Verdict | Median and p99, ms: view | Add | Stock read | Checkout | µs a request | Own code; kernel and packets; disk; idle (the median server, %) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The limit | | 6 | 10 | | 33 | 34 | |
| [2,000,000/s](../bench/results/thirty-aligned-at-2000k-slow-generator.json) | **Miss** | 15, 144 | 23, 157 | 18, 115 | 130, 428 | 51 | 25; 32; 1; 41 |
| [The same, without the slowest generator](../bench/results/thirty-aligned-at-2000k-1.json) | Pass | 14, 34 | 23, 48 | 17, 53 | 132, 257 | 56 | 26; 36; 1; 36 |
| [Again](../bench/results/thirty-aligned-at-2000k-2.json) | Pass | 15, 34 | 23, 48 | 18, 47 | 136, 236 | 51 | 25; 33; 1; 40 |
| [Again](../bench/results/thirty-aligned-at-2000k-3.json) | Pass | 14, 33 | 23, 46 | 17, 49 | 131, 231 | 51 | 24; 33; 1; 41 |
| [For 300 s, after those four](../bench/results/thirty-aligned-full-disks.json) | **Miss** | 16, 1,057 | 25, no answer | 19, 1,044 | 140, 1,171 | 57 | 28; 35; 1; 35 |
| [For 300 s, on fresh data](../bench/results/thirty-aligned-for-300-s.json) | Pass | 15, 31 | 24, 45 | 19, 41 | 139, 221 | 53 | 25; 34; 1; 40 |
| [3,000,000/s,](../bench/results/thirty-aligned-at-3000k.json) after that | **Miss** | 20, 224 | 32, 721 | 25, 229 | 186, 1,139 | 42 | 31; 37; 1; 31 |
| [630 nodes, a flash sale at 250,000/s](../bench/results/nodes-630-aligned-at-250k.json) | Pass | 11, 21 | 17, 32 | 12, 24 | 84, 131 | 432 | 21; 37; 4; 38 |

Storing 100 million carts took 47 s for half of the generators, 50 s for 90% and 52 s for the last, so it had no tail. Its limit is about 40 s.

**Why the last were last**
- In the first run one generator's adds had a p99 of 709 ms, and no other's over 60, not even those that shared its cells. We took its machine's network for the cause, and gave its share to three new generators. No server was replaced.
- In the first run of 300 s, the disks reached their margin at the 230th second, and writes were refused, as the manual says. Each had begun with 24 GB free.
- At 3,000,000/s three generators had p99s of over a second, and every generator's stock reads missed. That was not traced. The stores were compacting, and the disks were again near their margin. No rate between the two was tried.
  A first start of that run failed, since it was given before the last generator had stored its carts.

In the five minutes, a request's 53 µs were: gateways and hubs 13, the second tier's loops 12, the tunnel's first thread 12, the carts' loops 9, logs 3, checkpoints and compactions 3, and calls 1.
This count leaves out the tunnel's other two stages, which take about 20 µs more, and which we had not seen before. TCP's round trip was 6.5 ms, where it had been 11.

### What stands in the way
| Aim | Measured | Why |
| --- | --- | --- |
| An add's median of 20 ms, and a checkout's of 66 | 23, and 131 to 139 | A hop takes about 5 ms, in the tunnel's queue or in the wait for an iteration, and [less of one is more of the other](aligned-iterations.md#options). A checkout has 18 hops and 6 syncs |
| 45 µs a request | 51 to 56; 42 at 3,000,000/s | Going from 2,000,000 to 3,000,000 a second cost only 20 to 24 µs for each further request. The rest is for iterations, links and the tunnel, whatever they carry |
| 3,000,000 a second | Missed once | Not known |
| A light load on 9 cores | 15 of six machines' 48, where `5e352f38` took 21 | The tunnel takes half of that. On quicker machines, intervals of 4 ms gave 10, and an add's p99 was then 22 ms |

**The cut of a zone was not run again.**
