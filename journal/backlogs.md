# Why backlogs lasted

## The problem
Near its peak, a gateway that fell behind [stayed behind for many seconds](slow-seconds.md), with a p99 near 1,930 ms. And after every node had stopped for 5 s, [the backlog hardly drained](rates-of-0.6.0.md#the-scorecard).
Work should get cheaper in a backlog, since batches grow. It got dearer, for the four reasons below.

Unless a section says otherwise, figures are from a virtual machine (AMD family 25) on which other work kept the load between 50 and 100 on 32 cores. The service had cores of its own, but not their caches.
So only comparisons within one run count. Those runs were ended before their histories were checked. We sampled each thread's time and waits once a second, with the nodes' counters and `perf`.

## The send thread had no core
With two gateways saturated at 100,000/s on 6 cores, **four fifths of [the send threads'](send-thread.md) time was on their own gateways' cores, while more than a core was idle.** Each ran for a tenth of the time and waited for seven tenths.
Linux woke it on the core that asked, and hardly moved it. So it took from its gateway what it gave, just when it was needed.

`up` now keeps send threads off the gateways' cores. These settings were switched every 2 s within one run at 95,000/s. Each cell is the second of its two seconds, in three rounds.

| Send threads run | Answered a second, thousands | Median, ms | Gateways wait for their cores, % of one |
| --- | --- | --- | --- |
| Anywhere, as before | 86, 93, 90 | 79, 20, 25 | 17, 16, 17 |
| **Off the gateways' cores** | 100, 96, 96 | 10, 11, 8 | 4, 5, 6 |
| The same, at the usual priority | 99, 97, 100 | 13, 18, 34 | 6, 3, 4 |
| Off them, and so do all other helpers | 95, 94, 94 | 6, 8, 11 | 1, 1, 1 |
| Nothing is pinned | 96, 87, 90 | 16, 38, 23 | 47, 48, 53 |

The third row always followed the first, and was working off its backlog. The fourth was not kept, since on 8 cores, and over HTTP/2, the logs need the gateways' gaps.

**The thread now asks to be prompt,** where it had a low priority. What it could do is worth nothing half a millisecond later, and when it loses its core it holds up a connection. At 90,000/s it then waited 20 to 43% of a core's time, and not 40 to 68, and wrote about a fifth more.
[A patch](patches/send-switches.patch) has the switches for this, and for three rules that showed no gain: sharing only after an iteration with no rest, sharing from 72 answers on, and an interval of 1.5 ms.

## Refusals fed the backlog
A client's pool of 4,000 connections holds under 0.1 s of a gateway's work. But a standing queue is served newest first, so most of them lay at its old end for 0.9 s, and were refused: 4,000 to 5,000 a second, at 95,000 answers.
A refusal is a read and a write, which are two thirds of an answer's cost, and its client comes back after a second. That is the p99 of 1,930 ms. A gateway with less than that to spare never caught up.

**The rule:** if all that waits is no more than is answered in 0.2 s, ordinary work that has waited 0.8 s goes first.

| Attack on paper | What the rule does |
| --- | --- |
| In a true overload, the queue turns to oldest first, and all are late | A long queue is refused as before. A short one is rescued once in 0.8 s, which is a quarter of the server's time |
| The shards are what is short, and the late work only queues again | Their backlog counts in the length |
| Costly requests and uploads are served ahead of others | They are in other classes, which are not rescued |
| A request is begun with no time left | One that has waited 0.9 s is still refused. Any other has half of its 1.8 s |

In 38 s at the same saturation, with backlogs of up to a second, none was then refused, and no second's p99 was over 963 ms. That run also had the send threads moved.

## Waiting for a credit made a request dear
Over HTTP/2 the queue stands at the gateways' windows. A request that had to wait there could not be [a row](batches.md), so **in a backlog three in four were full `Quorum`s.** A row now waits as a `QueuedRow`, in the place and class that its RPC would have.
It is handed over if it expires, is cancelled or meets a new layout, or if its key has become costly or come near its limit by its turn. Nothing has been sent for it, so it can still be refused.

These are the scorecard's three machines of four cores at 380,000/s, stopped for 3 s, in one run each, 14 minutes apart. The second also avoided `rep movsb`, as below.

| | Before | With queued rows |
| --- | --- | --- |
| Gateways' µs a request, when calm | 7.7 to 8.5 | 7.3 to 7.5 |
| The same, in the backlog | 8.4 to 9.8 | 7.0 to 7.3, and once 9.3 |
| Requests that began as rows, in the backlog | 24 to 38% | 95 to 97% |
| Answered a second, in the mean of the first five, thousands | 543 | 590 |
| Seconds until the median was under 20 ms | 8 | 6 |

A tenth of the rows were then handed over at their hedge's timer, which mostly found them only as late as the others, and was put off. A row's timer is now put off by the same rule. That was not timed by itself.
What limits a backlog now is the storage threads, which were 80 to 90% busy, with the machines full.

## Copies behind a header
5 to 9% of each node's main thread, and a sixth of the log's, was one instruction: glibc 2.36's `rep movsb`, which it uses above 2 KiB. A backlog has more such copies. These are GB/s for 6,001 bytes that are in the cache.

| The destination is further into its page by | 0 | 1 | 12 | 31 | 32 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| `memmove` | 80 | **2.6** | **2.6** | 23 | 72 | 72 |
| In pieces of 2 KiB | 66 | 61 | 55 | 59 | 58 | 59 |

Large buffers begin at a page, and a frame's header has 12 bytes. So nearly every copy of a packet or of a log's batch was the slow kind. With glibc told to avoid the instruction, libc's samples fell from 3,545 to 2,233 at 170,000/s, in a run whose other code was 8% quicker. That is about **0.8 µs a request.**

| Option | |
| --- | --- |
| **Our own `memcpy`, which copies only that kind in pieces** | Kept. It also covers rustls and postcard, and costs other copies a comparison |
| `GLIBC_TUNABLES` | It must be set before a process starts, by whatever starts it, and changes all large copies on every CPU |
| A helper at each caller | It misses the libraries, and the next caller |

## The division of cores
Over HTTP/2, gateways use little over half of their cores while storage threads wait for theirs. So we switched the division on and off every few seconds, with three gateways on 6 cores.
At 190,000/s the median was 4.4 to 6.2 ms either way. At 260,000/s, near saturation, it was no better undivided, and the p99 was mostly worse. **So the division stays.** On this busy host Linux hardly looked for an idle core at a wake-up, which may have favoured it.

## On a quiet machine
These are single runs of `bench/compare.py`, of 15 s with 600,000 carts, on 8 cores of a virtual machine that ran nothing else. No history broke a promise. The new build has all of the above but the postponed timers and the ring's prefetch.
The host stole time in half of the runs, and every run that lost 12 s or more missed, whatever its build. These lost less. **No rate is claimed from them.**

| Build | Rate | Verdict | p99 of views, adds, stock reads, checkouts, ms | µs a request, of which gateways |
| --- | --- | --- | --- | --- |
| `65d851eb` | 180,000 | pass | 9.7, 14.2, 15.3, 56 | 35.3, 19.2 |
| New | 170,000 | pass | 5.8, 9.2, 11.1, 55 | 35.5 |
| New | 180,000 | pass | 7.2, 11.5, 13.1, 63 | 36.1, 19.4 |
| New | 190,000 | **pass** | 8.1, 12.6, 15.7, 69 | 34.5, 19.6 |
| New, with send threads at a low priority | 180,000 | pass | 7.0, 10.9, 12.9, 58 | 34.7 |
| The same | 190,000 | miss | 12.5, 18.7, 20.6, 68 | 35.6 |

**The tail is shorter, and a request is no cheaper.** What the copies save is within these runs' noise, and a send thread's write costs more than its gateway's.

With time stolen, the old build had a p99 of 2 s at 170,000/s (17 s stolen). The new one had 27 ms for adds at 180,000 (52 s) and 78 at 190,000 (27 s), where the low priority had 958 (27 s).
It collapsed at 200,000 (46 s). Stock reads and checkouts now miss first, since send threads take the storage threads' cores. Five gateways were worse than four.

**The scorecard's rows 8 and 9 still miss,** in one run each with a peak of 479,520/s. In row 9 the p99s from 10 s after the stop were 830 to 920 ms, where over 1% had had no answer.
Row 8 answered 0.92 of the peak or more, and had one late second, at 111 ms. At 0.9 of the peak, the second of arrivals that clients keep waiting drains in 10 s only if a saturated service answers well over its passing rate. That needs cheaper storage threads.

## Wrong guesses
- **That late answers cost extra acknowledgements, and that these made the cliff.** Segments do rise, from 2.65 a request to about 3, as cold connections come into use. A server cannot prevent the client's.
- **That `rep movsb` is slow whenever it is misaligned.** A first test, with the destination 525 bytes on, found it the quicker.
- **That a gateway's own code had a hot spot left.** Over HTTP/1.1, no function of ours has over 1.4% of its time. Prefetching a ring's next slots addresses 0.7%, and was not timed.
