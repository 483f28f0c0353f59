# Epochs, and where the second tier's time goes

## The problem
Checkouts and stock reads are 8% of the standard traffic, but their tier took 10.5 of a request's 39 µs. The aims were 6 µs, and 200 µs for a checkout alone.
**Epochs take 22% off the tier, and checksums 8% off a checkout's instructions. Both aims are missed.** No stored byte has changed.

**The host was shared, with a load of 80 to 160 on 32 cores,** and everything cost about 1.4 times what it does on a quiet one. No run had a quiet host, so no rate is claimed.
The service had 8 cores to itself and a real disk, clients used 16 connections of HTTP/2, and no history broke a promise.

## Where the time went
This is `perf` on `49f1eb608` at 150,000 requests a second, which has 4,950 checkouts and 7,350 stock reads. Figures are µs a request, over the tier's three nodes.

| | Took | What it pays for | The least for that | How that was counted |
| --- | --- | --- | --- | --- |
| Loops, own code | 8.2 | About 340,000 instructions a checkout, and the stock reads | 2.6 | About 80 µs a checkout, as [in one thread](lean-checkout.md) with warm caches |
| Loops, kernel | 2.7 | 21,000 packets sent a second, about as many read, and 3,200 wake-ups | 1.5 | Stock reads alone keep most of the 18 pairs of nodes busy in every millisecond |
| Logs | 2.4 | Entries of three groups, proposed 470 times a second each | 0.8 | One sync a node for each commit time of 6 ms |
| Calls | 1.9 | A write and two reads for each call, and 2,900 wake-ups a second | 0.7 | Those system calls alone |
| **All** | **15.2** | | **5.6** | |

The profile of our own code is flat. Copying has 7% of it and the allocator 8%, the cache's searches 6%, and no other function over 2%.
Its samples gather at prefetches and at first touches, and a checkout's instructions run at less than half of their speed in one thread. So it waits for memory and for page tables, which other tenants share.

An iteration had 1.6 new checkouts, and each of a checkout's stages ran in nearly every iteration: a Raft entry, a sync, a fence for every cart replica, a wake-up of the calls' thread.
[A slower pace](against-redis.md#variants-switched-within-a-run) had saved little and cost much, since it lengthens each of a checkout's 24 waits, and a stock read's three.

## The rules
Epoch-based group commit, as in Silo and Calvin, batches only what is dear, and leaves the loop at 1 ms.

1. **An epoch begins whenever the clock reaches a multiple of 6 ms.** A leader proposes its open entry only then. So the leaders of a shard propose together, with no message to agree on that.
2. **The sync of an epoch's first iteration waits for the next, unless a reply waits for it.** By then the other leaders' entries have come, and one sync serves all. No commit is later for that, since it needs a follower's sync too.
3. **A request for a workflow waits for the next epoch.** Those that are admitted together then send their fences, reads, takes and calls together.
4. **The calls' thread runs when an epoch's calls come,** or after 7.5 ms, while it has many in flight. It reads the responses then.
5. **With two entries in flight, a leader proposes in every second epoch,** up to eight small ones. Without epochs it waits for a commit.
6. **A node keeps epochs only while its loop is over 35% busy,** until that falls below 22%, and only if its shard has several groups and its batch interval is full.

A commit takes three iterations and a sync, or about 5 ms. So a workflow's next write is usually ready just before the next epoch, and its commits hardly take longer than before. Reads never wait.

| Attack | What stops it |
| --- | --- |
| Something leaves before its commit | Epochs only put off a proposal or a request, as a slow network may. `Proposer::then` is as it was |
| A leader is deposed with requests that wait | They have had no answer, so their callers send them to the next |
| A repeat waits beside its first copy | Both are admitted in turn, and the second joins the first |
| The clocks differ, or only some nodes keep epochs | Entries come at different times, and take a sync each, as before |
| A clock stops | An epoch ends after 32 iterations |
| Every iteration outlasts an epoch, so every sync is put off | No two iterations in a row put one off |
| A few clients that wait for each answer keep a node busy | They do not fill its batch interval, or keep a loop of 1 ms over 35% busy. More of them do, and then each waits longer |

## What each rule gained
[A scratch build](patches/epoch-switches.patch) switched the rules every 0.8 s within one run of the standard traffic at 150,000/s. Each figure is the median of four turns.
Gateways were not changed, so their column shows the host's noise. The last two columns are means, in ms, of a take with the commit of its intent, and of the decision with its seal.

| µs a request | Loops | Logs | Calls | The tier | Gateways | Packets a second | Take | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No epochs | 10.09 | 2.30 | 1.87 | 14.26 | 9.88 | 20,800 | 11.9 | 9.1 |
| Rule 1, with 4 ms | 9.78 | 1.83 | 1.78 | 13.39 | 9.85 | 21,000 | 13.3 | 10.4 |
| And rule 2 | 9.17 | 1.50 | 1.75 | 12.42 | 9.72 | 21,400 | 12.6 | 11.1 |
| And rule 3 | 9.64 | 1.87 | 1.93 | 13.44 | 10.09 | 17,500 | 13.9 | 10.4 |
| And rule 4 | 8.84 | 1.59 | 1.30 | 11.73 | 9.53 | 18,800 | 12.5 | 8.7 |
| All four, with 3 ms | 9.43 | 1.95 | 1.47 | 12.85 | 9.72 | 19,400 | 12.5 | 9.5 |
| **With 6 ms** | **8.70** | **1.20** | **1.18** | **11.08** | 9.82 | 17,200 | 13.5 | 9.2 |
| With 8 ms | 8.97 | 1.11 | 1.17 | 11.25 | 10.51 | 15,200 | 16.9 | 11.7 |
| With 4 ms, and iterations of 1.5 ms | 8.60 | 1.56 | 1.29 | 11.45 | 9.74 | 16,100 | 14.4 | 10.3 |

Rule 3 shows no gain here but in packets. It does with checkouts alone, below. With rule 6 in place of the switches, another run cost 10.98 µs.
**A busy node's checkouts take longer:** 3 ms on average before their admission, 1.6 at the take, and by the rules about 3 more before their response is read. That last wait was not measured.

| Other runs, switched in the same way | No epochs | With 6 ms | |
| --- | --- | --- | --- |
| `checkouts` at 14,000/s, µs on all nodes | 373 | 345 | The tier: 219 and 201. Carts: 87 and 72. Without rule 3: 379 in all |
| `--combine` at 120,000/s, µs on all nodes | 34.3 | 32.6 | A take: 10.1 ms and 12.6 |
| 8 ms added to each hop, at 80,000/s: a take, and a commit, ms | 108, 74 | 91, 67 | This proposed in every epoch, with up to eight entries in flight |
| The same: the tier's µs | 14.6 | 15.9 | Its logs: 1.2 and 2.3 |

So over a slow network, an entry in every epoch shortened a checkout but doubled the syncs. Rule 5 therefore skips every second epoch, which gives 83 entries a second where there had been 70.
**That form was not measured.**

## Under faults
At 130,000/s, one node of the tier was killed for 3 s and another later paused for 2. Of 3,376,615 attempts none broke a promise. That build lacked the checksums and rule 5's skipping.
The simulator keeps epochs in its seeds that aim a fault at a step. With epochs forced on every node, Quillmart's seed 509 stopped at `only a checkpoint that was handed over can end`.
That was the simulator's: it rolls a machine's memory back by replaying its inputs, which did not include its pace. They now do, and [the seed passes](testers-epochs.md).

## Checksums in place of decoding
A follower decoded every journal, record and answer in an entry before it logged that, so that a damaged packet could not stop it later. [Dropping that check](fewer-copies.md#not-built) had been rejected.
Now a leader hashes an entry as it proposes it, with the group's partitions and the layout's version. A follower that gets the same hash has the bytes that the leader encoded from typed values, and decodes nothing.
Any other entry is decoded as before: a damaged one, one from an earlier term or a restart, or one under another layout. Builds with assertions decode every entry, so tests and the simulator still find a leader that encodes wrongly.
A release build no longer would, nor would it refuse a malformed entry from a peer that holds the cluster's secret and computes the hash.

| `cargo bench -p becalm --bench checkout`, over all nodes | Before | After |
| --- | --- | --- |
| Instructions for a checkout, under callgrind, with six in each turn | 503,600 | 464,000 |
| Of those, followers' handling of Raft's messages | 48,400 | 6,700 |
| CPU seconds, side by side on one core, with filling the carts | 3.28, 3.29, 2.85 | 3.00, 3.07, 2.74 |

## What failed, or was not built
| Idea | Result |
| --- | --- |
| The program's code on huge pages | One node of three was remapped in a run. It took 1.015 times its peers' CPU before, and 1.028 after |
| Iterations of 1.5 ms | 0.3 µs, for 0.9 ms on every stock read, which has no time to spare |
| A gateway that always reads prices from the same two replicas | On paper it sends 8% fewer packets to the tier, and gets as many back |
| Leaders' reads as rows; a request decoded once and not twice | By the profile, at most 4% and 2% of the tier's instructions |
| Joining reads of one key | A gateway has under two stock reads in an iteration, among tens of thousands of items |
| One message for a stock read's price and units | It would save two of five hops and a third of the packets, and is the largest step that is left. It needs a pass of the compiler, and proof that the price was there before the follower vouched for its leader |

## Wrong guesses
- **That cold code was most of the cost,** so that taking ten checkouts through each stage together would halve it. The loops gained 14%, and logs and calls the rest. The misses are each checkout's own data.
- **That a longer epoch would lengthen every commit.** A take was about as quick with 6 ms as with 4, probably because it misses fewer epochs.
- **That more entries in flight would be free.** They were the only thing that had kept syncs rare on a slow network.

## What stands in the way
With checkouts alone, the tier's loops still take 154 µs for each on this host, spread over hundreds of functions. Halving that needs smaller journals and records, which are stored bytes, or fewer places that a workflow touches.
