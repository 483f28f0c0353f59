# Where the CPU goes, and what was tried

The number is the highest passing rate on 8 cores ([main-job.md](main-job.md)); the recorded runs are in
[bench/](../bench/README.md). The runs here are short, single and for steering only. Two machines were used: a quiet AMD
EPYC virtual machine, and an Intel Xeon one that was shared with builds and other benchmarks.

**The baseline is `93bc068`.** At 115,000/s on the EPYC its worst p99 was 173 to 436 ms at 61 µs a request, against 24 to
137 ms at 56 to 63 µs for a commit near the end. PostgreSQL passes 25,000/s there, at 241 µs.

## The first profile
On the Xeon at 150,000 requests a second, as shares of all the service's CPU:

| | Share | Mostly |
| --- | --- | --- |
| Gateways, in the kernel | 30% | a `recv` and a `send` for each request, and waking the client |
| Gateways, their own code | 17% | nothing above 1.5% |
| Cart replicas | 21% | 7% was cache misses in the cache's lookups |
| The nine log threads | 12% | syncs |
| Checkout and stock, with calls | 20% | for 8% of the requests |

The design had removed the usual large items already: the store is written once for each key in a checkpoint, as a sorted
run; replicas decode nothing; followers run nothing. What is left is mostly the kernel, and most of that is HTTP's.

## Steps
| Tried | Result | Kept |
| --- | --- | --- |
| Look up 32 messages' keys together before serving them, so that their cache misses overlap | Lookups fell from 6.7% of the profile to about 3% | Yes |
| One flush for the log and its anchor | [anchor.md](anchor.md) | Yes |
| The allocator keeps what a checkpoint frees | At 120,000/s on the EPYC, turns of a cart node over 6 ms: 50 and 8 in two runs before, none in one run after | Yes |
| Replicas checkpoint at different fill levels, since they see the same writes and all stalled together | Not measured by itself | Yes |
| **Six gateways, not four** | At 145,000/s on the EPYC the median fell from 69 ms to 7 ms | Yes |
| Three gateways | Collapsed at 120,000/s | No |
| A pace of 2 ms, not 1 | At 120,000/s: 44 µs a request against 48 to 50, but the median goes from 5 to 8.5 ms and checkouts' from 31 to 51. At 145,000/s it was worse all round | No |
| A pace that grows when the node wakes late (83d9a46) | 1 µs less; checkouts' p99 went from 87 to 117 ms | No |
| One consensus entry in flight, or eight, not two | Nothing beyond the noise | No |
| `SCHED_BATCH`; gateways at a lower priority | Both worse: p99 45 against 13 to 21 ms; 24 and 52 against 19 and 23 | No |

Not built: answering a workflow before its answer is logged would save one round of six, but an answer must be final even
across an edit of the program. `io_uring` would save the entry into the kernel, not the TCP work that follows it.

## Wrong guesses
The pace looked like the lever, since a third of the CPU at 120,000/s does not grow with the load. It is not: what it
saves is spent in a checkout's twenty or so hops, and checkouts meet their limit at the same load as views meet theirs.
The real limit was plainer. Four gateways at 27 µs a request each need a whole core at 145,000/s, and a thread that needs a
whole core falls behind as soon as it shares it. Total CPU had said 6.8 of 8, and hid that.

Half an hour went on measuring beside other work with a raised priority. CPU per request survives that; latency does not.

## From 120,000 to 220,000
The short runs above flattered us: they showed about 35 µs a request, where full-length ones cost 44 to 50. We concluded that
half of the cost was the kernel's TCP, "which no batching of ours reaches", and that 250,000/s was far off. That was wrong. The
largest line of the profile, 15% in `_raw_spin_unlock_irqrestore`, was not TCP but waking the load generator.

| Step | µs a request after it | Whose gain |
| --- | --- | --- |
| At the start, at 150,000/s | 45 | |
| [The generator naps](generator.md), and need not be woken | 35, at 180,000/s | **The harness's.** PostgreSQL is spared the same |
| [Reads that wait for no disk](reads.md) | 34 | Latency only |
| [A larger cache, fewer gateways, and a core for each](cores.md) | 25, at 240,000/s | Ours |
| Jobs in places that are reused at once; a tick that looks into no task; a key that is only read stays in the old generation | Lost in the noise | Kept for the profile's sake |
| [Dead tables freed slowly; cold keys read on other threads](store.md#forty-million-carts-on-one-disk) | | The tail, with 40 million carts |

Those are short runs again, and a higher rate is cheaper by itself. At full length a request costs 27 to 29 µs. Under one and the
same generator, on the EPYC at 150,000/s, the baseline costs 44 to 45 µs and `342d28a` 40 to 43. So most of our own gain is not in
the mean but in the tail: a worst p99 of 11 to 14 ms, against 62 to 97.

## The bottleneck
Near 250,000/s each gateway uses 70 to 85% of its core, three quarters of that in the kernel, and the other nodes use 85% of the other
four. The machine's own speed varies by a fifth from minute to minute, and a slow minute, or three checkpoints together, is then
enough: of two full-length runs, one passed and one did not. With a backlog and no refusals the same cores answer over 350,000 a second, so it is the limit on p99 that binds.

Next we would try `io_uring` for the clients' sockets (we reckon 5% of a gateway), one submission for the log and its anchor, and
logging a workflow's answer with its last step. None is built.
