# A pipelined log, and fewer waits for a workflow

## The problem
Under a moderate load a checkout took nearly twice as long as in `beb76120`. Over a long round trip, each of its four commits also waited for an earlier one.
And the second tier's three threads limit checkouts on 8 cores. **The waits are gone. The limit stays:** nothing that we tried takes more than 1% off a checkout there.

## How it was measured
The service had 8 cores of an AMD EPYC to itself, on a host whose memory and disk were busy with builds. [A scratch build](patches/pacing-switches.patch) switched the rules every 1.5 to 2 s within one run, in shuffled rounds.
A latency in those tables is the median, over a turn, of the checkouts' p90 in each 50 ms, less the provider's time. No history broke a promise. All runs were short, so no rate is claimed.

## Epochs were the cause
These are of the standard traffic, with three turns of each. CPU is the second tier's loops, logs and calls, in µs a request.

| Epochs | At 100,000/s: p90, ms | CPU | Loops busy | At 170,000/s: p90, ms | CPU | Loops busy |
| --- | --- | --- | --- | --- | --- | --- |
| 6 ms | 42, 41, 41 | 8.8 | 25% | 41, 42, 42 | 7.0 | 36% |
| 6 ms, but admitting at once | 39, 39, 39 | 11.2 | 32% | 40, 39, 40 | 7.8 | 41% |
| 3 ms | 27, 29, 30 | 12.6 | 34% | 30, 31, 31 | 8.7 | 45% |
| None | 22, 24, 23 | 14.5 | 37% | 26, 26, 28 | 10.2 | 52% |
| None, and iterations of 0.25 ms | 14, 18, 17 | 24.3 | 69% | | | |

The host's noise is about a tenth: at 100,000/s the old rule, which mostly chose 6 ms, cost 11.0.
That rule began epochs when a loop was 35% busy, and ended them below 22%. So one busy moment cost every later checkout 18 ms, to save CPU of which half was idle.

**Now epochs grow by 3 ms, up to 6, while a loop is at least half busy, and shrink while it is below 38%.** The price is 3 to 6 µs a request at 100,000/s, and at most 1.7 at 170,000/s. A loop that is over half busy with epochs keeps them, as before.
With checkouts alone at 21,000/s, and loops 80% busy, 6 ms gave 52 to 61 ms and no epochs 38 to 52, for 137 µs against 149.

These runs are of `762670b4` and of `0afc07b7`, with no switches, in the order old, new, new, old. Each lasted 6 s after 3.

| | Before | After |
| --- | --- | --- |
| A checkout's median at 100,000/s, ms | 36.9, 37.9 | **25.2, 28.8** |
| µs a request: all; and the tier | 38, 43; 11.7, 13.1 | 47, 49; 17.8, 18.1 |
| The median at 170,000/s | 234 (a miss), 41.0 | 44.0, 41.0 (a miss) |
| Checkouts alone at 24,000/s: the loops' µs | 102, 105 (misses) | 108, 106 (misses) |

The host was slower then, so the loops were over half busy at 170,000/s and kept their epochs. We take the two misses at that rate for stalls of the host, since adds were as late.
A comparison on a quiet host was tried, and gave nothing: each of its six runs outlasted the limit that we had set, before it printed.

## The window
There were three limits on the entries in flight: two; or eight small ones in epochs, in every second of those; or sixteen full ones. One rule replaces them.

1. **An entry goes while the bytes in flight are fewer than two pieces and what was committed within the horizon.** A piece is 64 KiB. Two entries may always be in flight.
2. **The horizon is two round trips, and at least 150 ms.** The round trip is the time of the last commit that waited behind nothing, or of any quicker one since.
3. **A full window of commits that take longer than the horizon is drained once,** at most every second and eight round trips, as BBR does. The next entry then shows whether the link is thin or has become long.
4. **An entry that is not full follows the last by an eighth of the age of the oldest in flight.** So about eight are in flight, and a stall of 5 s makes about sixty.

These had 10 ms added to each round trip between nodes, at 80,000 requests a second, with two turns of each. A checkout's 18 hops alone take 90 ms there.

| | p90, ms | CPU | The log's thread ran, in each ms |
| --- | --- | --- | --- |
| Before, with epochs of 6 ms | 140, 142 | 11.2 | 1.1 times |
| The window, with those | 135, 137 | 10.9 | 1.2 |
| The window, with 3 ms | 121, 124 | 14.8 | 2.1 |
| Before, with no epochs | 142, 142 | 13.0 | 1.7 |
| **The window, with no epochs** | **116, 116** | 17.3 | 3.1 |
| The same, with a quarter in rule 4 | 119, 120 | 16.0 | 2.7 |

So in epochs more entries cost no more syncs. **Without epochs they do, nearly twice as many,** and the loop's load then decides whether that can be afforded. With no added delay the window changed nothing.

A leader now finds a key's last uncommitted write through one table of hashes. It had looked in every entry that waited, of which a backlog has 80.

| Attack | What stops it |
| --- | --- |
| Something leaves before its commit, or entries are reordered | The rule only says when the next entry goes. `Proposer::then` is as it was |
| Two keys have one hash | The search goes on from the last writer to the earlier ones |
| A thin link's queue passes for a long round trip, which lengthens the queue | Only an entry that had a clear link can raise it, less the time for its own bytes |
| Commits slow to 400 ms in a backlog, so no link is ever clear | Rule 3. While its round trip went unmeasured, a model of a link of 10 MB a second carried a third of that |
| A link becomes thin under a large window | What is in flight stays there, as before. The window follows within the horizon |

## Hops
**A workflow reads a majority itself if every replica of that shard leads a group and has been heard in the last second.** From four shards on it had asked one replica to gather the quorum, so as to keep one link busy and not three.
But its takes go to all three. The read is the ordinary one of a small cluster, so no rule of safety changes, and a silent replica brings the coordinator back.

That saves a checkout two hops of 20. It was not timed on machines. In one thread, with 20 shards, turns of 3 ms and 1,000 checkouts a second for each node,
packets between shards rose from 11.6 a checkout to 14.6, and the tier's instructions by 2.8%.

No other hop can go. Each that is left keeps an effect behind its intent's commit, or an answer behind its seal, and [the designs that overlap those](fewer-waits.md) have not become safer.
One more was tried on paper: a counter's leader could send its verdict before its commit, so that the call's intent is committed meanwhile. But that intent is then conditional, which is an armed call.

## Work
| Idea | Result | Kept |
| --- | --- | --- |
| Encode a packet's header once in an iteration | 4.6% of the tier's instructions with 20 shards, where a packet has a message or two | Yes |
| Undo what 0.7.0 added | There is nothing: 416,700 instructions a checkout in `5e352f38`, and 417,700 with the window | |
| Prefetch the keys and values of a workflow's holds | 0.3 to 1.3% of the tier's time, switched every four turns in one thread | No |
| Prefetch whatever looks like a pointer in a flow | From 4% more time to 3% less | No |
| Have each caller join its takes of one key | At most a tenth of the hot leader's time, as below | Not built |

**A take is cheap already.** At 28,000 checkouts of one item a second, its leader's thread had 6,716 samples and its peers 6,141 and 6,090. That is 2.4 µs for a take and its settlement, beyond what a follower pays.
So most of the 90% of a hot leader that took 35,000 takes a second on 30 machines must be its own workflows and its packets, of which joining would save none.

## What stands in the way
A checkout takes the tier's loops 105 to 115 µs, so three of them are 80% busy at 21,000 a second, which passed once, and 88 to 97% at 24,000, which never did. A third of the 8 cores are then idle.
One item passed 28,000 a second once, with a provider of 300 ms, and missed 24,000 on both builds when the host was slower and the provider took 500.
Copying has 11% of that, the allocator 8%, the cache's searches 7%, and no other function over 3.5%. No caller of `memcpy` has over 0.5%. The same work takes 55 µs in one thread with no sockets or store.
Two shards would have six threads, but cost the standard traffic 30 µs a request against 26. Their one run at 24,000 a second missed, with a median of 506 ms, perhaps for want of connections, as below.

## Tests
`a_service_that_takes_no_connections_…` failed with the window alone, at 43.6 s of its 43, and passes again with later changes. That time depends on random pauses: outages of seven lengths gave 30 to 48 s. So it passes by chance, and is unchanged.

Two seeds of the simulator failed at `0afc07b7`, for causes that seem older. In `limits` at seed 137, a replica that had missed a seal took workflows' facts beyond its bound, since a sealed peer grants every reservation.
In Quillmart at seed 3473, unoptimised, an idle cart ended as `lost`. Its shard had been founded again, probably as the cart was expiring. Neither was fixed here.

## Wrong guesses
- **That 22,000 checkouts a second overloaded the service,** when their latency grew without end. Each keeps a connection for the provider's time, so that rate needs about 15,000 of the generator's 16,000. With more, 21,000 a second passed. Over HTTP/2, 24,000 did overload the loops.
- **That a long entry could be left out of the round trip's measure.** In a fast backlog every entry is long, so it was never measured again.
- **That cold keys and payloads were the cost of copying.** Fetching them early gained nothing.
