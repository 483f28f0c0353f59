# Cells

## The problem
600 machines of one core passed 250,000 requests a second, and [each did 22%](real-machines.md) of what it does among 12. Every gateway talked to every shard, so
packets emptied as the cluster grew, and each size needed settings found by hand. [Routing by key](routing.md) keeps most of a request on three machines.
This entry has the layout that goes with it, and what the runtime does on it.

On loopback a packet is cheap, so we took three questions to real machines:

1. On three machines of eight cores, which is cheapest: a hub on each machine, a coordinator on each machine, or neither?
2. Do twelve machines keep 80% of three machines' rate for each core, and how much of that needs routing by key?
3. Do thirty carry 2,000,000 requests a second, and a flash sale, with every role in one tier?

We went back with three more:

4. How much of the stock read's p99 goes if it reaches its leader through the follower on the gateway's machine?
5. Why does a cell that has lost a machine collapse at a rate that two machines can carry, and why does a cold one at its start?
6. What do 3, 12 and 30 machines pass after that?

## The rules
1. **The layout follows from the machines alone.** Each has a replica and a gateway for every two cores, and a hub. All roles share one tier, with a group for each replica.
   `becalm cluster` and `becalm scale` call the same function, so a cluster that has grown has the shape of one that was founded so.
2. **A cell is derived, and not stored.** It is a machine and those that share a shard with it. Within it, nodes talk directly and use no coordinator.
3. **What leaves a cell goes through the machine's hub.** The hub spaces its writes to each other hub by 125 µs times their number, so it writes 8,000 times a second at any size up to 65 machines.
4. **A caller asks the nearest replica first:** on its machine, or else in its zone. It passes over one that grants less than half of the most.
5. **Time without a core does not shrink a node's grant,** until the node gets less than a quarter of one.
6. **Where every replica leads, one leader's grant binds its shard's lattices only once it has been short for a second.**
7. **A replica that alone is starved of CPU gives up its groups, and is not read from.** Starved means 45% of three seconds spent waiting for a core or for the hypervisor. It ends after 30 s below 30%.
8. **A group asks at most 64 others a second for their watermarks.** Among more, deduplication records live longer in proportion. A scripted test has 80 groups; we did not measure the gain.
9. **A read for a leader goes through the nearest follower,** if that is in the caller's zone and the shard has three replicas. The follower adds its term. If that is the leader's, and the two are a majority of the voters,
   the leader answers the caller at once. A resend goes to the leader, which runs a ReadIndex round.

None of these decides an answer. A wrong distance, a stale cell or a needless handover costs only time.

## The machines
They are virtual, with eight cores of an EPYC and a tunnelled network, and every node used mutual TLS. A round trip takes 2 ms at rest, and TCP measured 4 to 19 ms under load.
The tunnel takes 1.3 to 1.8 of each machine's cores. At any time about one machine in six had 40 to 60% of its time stolen by its host, and which ones changed within minutes.
That decided most runs. All runs used HTTP/2, and the limits for a slow network. A *trial* is a single run of 14 to 40 s.

## Results
These runs are of `3f2d2971`, which adds rule 9 and the fix of [bug 860](bugs/860-starved-replica-leads-when-a-zone-is-lost.md) to the build of [the first results](#the-first-results). The method is the same, with 30 s of warm-up and 60 s measured.
Of 80 machines, the servers were those from which least was stolen in a test of 10 s. **They were Zen 4, and those of the first results Zen 3.** We did not run the old build beside the new, so the gain of the changes is not separated from that of the machines.
No history broke a promise.

| Machines, carts | Rate | Verdicts | p99, ms: view; add; stock read; checkout |
| --- | --- | --- | --- |
| 3, 40 million | 250,000/s | **pass, pass, pass** | 38, 43, 50; 53, 60, 69; 65, 81, 97; 172, 270, 303 |
| 12, 14 million | 800,000/s | **pass**, miss, miss | 37, 90, 69; 51, 120, 92; 61, 181, 102; 224, 619, 212 |
| 12, with 14 million more | 650,000/s | **pass**, miss, miss (though not on a p99) | 59, 82, 53; 82, 118, 73; 95, 130, 95; 252, 252, 299 |
| 30, 100 million | 2,000,000/s | miss, with the whole rate answered | 99; 134; 204; 557 |

The twelve got worse after their first run, when we had started 50 more machines. Two of them then had time stolen even while idle. Among the thirty, the adds' p99 ran from 60 ms at one generator to 247 at another.
We ran no lower rate on the thirty, and no faults.

### Stock reads
| Option | |
| --- | --- |
| Read the price and the count at once | A shopper could see a new price with the count from before a restock that preceded it, which the single program cannot give |
| The caller asks the leader and the followers together | Two hops. But a leader that was restored from an image of its memory is exposed by its followers' packets, and would get none before it answered |
| **The read goes through a follower** | Three hops, of which the first stays on the machine, and three messages. The leader has the same evidence as from a round |

On twelve machines, a stock read's median was 1.29 times an add's before (at one generator, at 650,000/s), and is now 1.08 to 1.13 times. Its p99 was 1.36 times an add's, and is now 1.10 to 1.51 times.
On three the gain is less clear: 1.21 to 1.32 for the median, and 1.21 to 1.41 for the p99, which was 1.52. It is still the longest p99.

### The start of a run
Every request of the generator's first two seconds begins a visit, so about ten times as many as later are for a stored cart that is not cached. After a few idle minutes, the system's cache had lost those pages too.
At 200,000/s each machine then handed up to 58,000 messages a second to its reading threads, for 25,000 keys that were found. Grants fell to 32. The fetches ended after 6 s, but retries kept that cluster overloaded, since it was at its limit.
At 250,000/s, the run that followed an idle time refused requests for 11 s, and the two that followed at once refused none at the generator whose log we kept. **This is not fixed.**

### A restart among 657 nodes
On nine machines with 73 nodes each, a replica that was killed was ready 0.94, 0.95, 0.89 and 0.96 s after the command that started it. Nothing was changed for this, and the layout differs from that of the 1.2 s below, which we did not reproduce.
The process itself takes under 50 ms from its first line of log until it listens. There is little to spare, and we did not find where the rest goes.

### What showed no gain
We switched each of these on for 4 or 10 s at a time within one run on three machines. None could be told from the noise: hedging after 20 ms and not 4, batches of 2 ms, a least grant of 1,024, and a grant that counts only CPU time.
With one machine cut off and one starved, 110,000/s were all answered while the starved one led nothing. When it led half of the groups, 90,000/s collapsed.

## The first results
**The aims were missed:** 250,000/s on three machines, 80% of their rate for each core on twelve, and 2,000,000/s on thirty.

These runs are of `67c5159c`, with the layout that `becalm cluster` chose, and the generator of `007537f5`, routing by key and writing once a millisecond. We started 66 machines and kept the 49 from which least
was stolen in a test of 24 s. They were of an older EPYC (Zen 3) than those of the later sections (Zen 4). No history broke a promise.

| Machines, carts | Rate | For | Verdict | p99, ms: view, add, stock read, checkout |
| --- | --- | --- | --- | --- |
| 3, 40 million | 250,000/s | 60 s | miss: 243,800/s answered | unbounded |
| | 200,000/s | 60 s | **pass** | 45, 62, 94, 268 |
| | 180,000/s, three runs | 60 s | miss, miss, **pass** | stock reads 100.4, 104, 72 |
| 12, 14 million | 800,000/s | given up | miss | stock reads 160 and more |
| | 650,000/s | 60 s | miss | 58, 78, **107**, 334 |
| | 550,000/s | 60 s | **pass** | 48, 66, 90, 317 |
| 30, 100 million | 1,500,000/s | 20 s | miss | **116, 145, 197, 610** |
| | 1,000,000/s | 14 s | miss | 67, 91, **116**, 352 |
| | 750,000/s | 300 s | **pass** | 53, 72, 99.3, 346 |
| | 2,000,000/s | 60 s | miss: 1,964,000/s answered | unbounded; medians 41, 60, 80, 356 |

For each core, twelve machines kept 69% of three machines' best pass, and thirty kept 38%. Without routing, twelve of the newer machines answered 350,000/s, and missed (151, 227, 228, 512). We found no unrouted rate that passes.

**The rate that is answered grows with the machines, and the rate that passes does not.** At 2,000,000/s the nodes spent 50 µs and 0.30 writes on a request, much as on twelve. One of the 13 generators could not keep up, and the
other twelve got their whole rate. What misses first is the stock read, which makes four round trips in a row, often through the slowest machine. At 1,000,000/s most machines had three cores idle, the tunnel
took 1.7, and TCP's round trip on the calls to the provider had a median of 6 to 13 ms. We did not measure the network without Becalm.

**The faults** followed the 750,000/s, at the same rate, in a flash sale. The sale alone kept the p99 under 68 ms. A power cut to one machine raised it to 114 ms for a second, and nothing was refused.
With a zone cut off for 20 s, eight cells went on, and two refused much of their traffic, a tenth of the whole. In one of them, the machine that had lost power was on a small disk, and was found afterwards to be low on space.
**We do not know why the other refused.** A guess is that one of its two remaining machines was starved, since of two grants the smaller binds. The p99 was under 140 ms within 7 s of the healing.

**A hot key.** Of 500,000 requests a second on twelve machines, 155,000 were reads of the item in the flash sale. Routing put them all on three gateways, and every route collapsed.
Balancers now send a partition that gets over 500 requests a second to any gateway. With that, the same trial answered everything, with p99s of 47, 65, 182 and 291 ms.

**648 nodes,** on 24 of these machines: a replica that was killed was ready 1.18 to 1.23 s after the command that started it, in three tries. That is over promise 6's second.
Ready is later than counting, since it waits for the groups too, and we did not time the counting alone.

## Within a cell
These are trials on three machines with three replicas and three gateways each, 3 million carts and no routing. CPU and packets are for the quietest machine.

| | Rate | Replicas' threads, cores | Gateways and hub | Tunnel | Packets a second | Add's median, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Directly | 250,000/s | 1.78 | 1.36 | 1.49 | 59,000 | 31 |
| Through the machine's hub | 250,000/s | 1.73 | 1.78 | 1.45 | 29,000 | 39 |
| Directly, with batches of 3 ms | 200,000/s | 1.34 | 1.07 | 1.41 | 31,000 | 35 |
| Through a coordinator on the same machine, 3 ms | 200,000/s | 1.56 | 0.76 | 1.36 | 26,000 | 48 |

The hub halves the packets, and the tunnel costs the same, so it adds only its own 0.4 of a core and two hops. The coordinator moves work to the replica's thread, which is the scarce one.
Hence rule 2, although the design had a coordinator on each machine. `24f43803` has both.

## Slow machines
Each row adds to the one before. The machines differed from run to run, so none is a measure of one change by itself.

| Build | Twelve machines, routed | What happened |
| --- | --- | --- |
| Rules 1 to 3 and 5, three pairs; only waiting behind other threads counts as starving | 600,000/s | One machine had 55% stolen, and its replicas read 34 to 41%, where healthy ones read up to 29. Its cell's p99 was 2 s. |
| The same | 800,000/s | Two such machines in one cell. Their grants fell to 36 of 4,096, and the cell collapsed. |
| Stolen time counts; four pairs | 700,000/s | One slow machine gave up its groups, and its cell's adds had a p99 of 67 ms. Another's peers were judged too busy to take over, and there it was 240. |
| Peers take over up to 40%; rules 4 and 6; prefetching | 700,000/s for 60 s | With one machine at 50%, adds had 61 to 110 ms from five generators. The sixth was itself starved. Stock reads missed, at 117. |

With three pairs, each replica's thread ran for 66% of the time and waited for a core for another 25%, while two cores were idle. Hence four.

## Counts on one machine
`bench/cells.py 1 2 4 8 16 --rate 50`, on one of those machines, with three pairs. At that rate nothing shares a packet, and heartbeats are most of the traffic, so these are ceilings.
Counts are for each request, and every history was clean.

| Cells | Nodes | Messages: routed, not | Packets within cells | Packets between cells | CPU, ms | An idle replica: % of a core, MiB | From a restart until ready, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 21 | 21.3, 22.9 | 16.7, 18.2 | | 5.5, 5.8 | 1.0, 19 | 0.13 to 0.23 |
| 2 | 42 | 21.0, 26.3 | 16.7, 18.4 | 0.38, 3.1 | 5.6, 7.4 | 1.3, 21 | 0.18 to 0.23 |
| 4 | 84 | 21.8, 26.2 | 17.2, 16.4 | 0.69, 5.5 | 6.7, 8.1 | 1.3, 22 | 0.18 to 0.20 |
| 8 | 168 | 21.9, 27.9 | 15.6, 16.7 | 0.93, 7.9 | 7.0, 6.4 | 1.2, 25 | 0.18 to 0.25 |
| 16 | 336 | 21.2, 28.8 | 16.3, 19.8 | 0.91, 11.5 | 5.0, 6.0 | 0.8, 26 | 0.20 to 0.30 |

With 32 cells, the 672 nodes were too many for eight cores, and `init` gave up after two minutes.

## Wrong guesses
- **"A core that never sleeps is not stolen."** Eight spinning threads lost only 1 to 7%, so we filled the idle time with spinners of the lowest priority. Steal fell to 7% everywhere,
  and a cell that had passed collapsed with the others. We suspect that the host's threads for the machine's network then lack time.
- **"Longer batches will help, as on small machines."** At 700,000/s, 2 ms cut the writes for each request from 0.42 to 0.29, and the stock reads' p99 stayed at 118 ms.
- **"It is BBR's pacing."** With CUBIC nothing changed.
- **"A replica that is short of time is slow."** A flood at one key makes its leader so wherever that is, and would chase it round the shard. Waiting for a core does not follow the load.

## Not solved
- **A run that starts at its full rate often overloads for its first 5 to 20 s,** and near the limit it may not recover. [Cold keys are the cause](#the-start-of-a-run).
- **A starved machine's gateways still get requests.** The fewest open requests gives them a share, and that share is the p99.
- **Two starved machines in one cell** leave it no quick majority.
- **A tier of its own for a small role** was not built. Tiers are fixed at founding, so a cluster could not grow into it.
