# The budget of an event

**The problem.** `set([a + b for a in xs for b in xs])` on a valid body of 64 KB asks for a billion numbers. After a `once`, each
leader that replayed it ran out of memory, for good. A quadratic sort took 3 s, so each leader was deposed and the next began again.

**Options.**
- *A time limit* is not deterministic: a replay could fault where the first run had gone on to charge.
- *A static bound*, from declared lengths, would reject every program that loops over a state without a `limit`.
- *Counting allocations* would tie the meaning of a program to one representation, which the interpreter does not share.
- *Costs defined on values*, paid before the work is done. This was built, and `docs/language.md` has the table.

Collections are shared, so `[xs for x in xs]` is quick to make and enormous to compare or send. A cost is therefore a deep size, which
each collection remembers. Every value counts 32 bytes, about what it takes in memory, so one number bounds both time and memory.

**Where it is renewed.** With one budget for a whole event, a wait would use it up, a replay would cost less than the first run, and
work before a charge could cause a fault after it. Renewing it at each outcome avoids all three, and is exactly one poll of the
flow's future, so the budget can be a thread-local and no signature mentions it. The price is that a replay may spend one budget
for each step of its path.

**What is read is free.** To fault on a large value the flow would have to be given it first, by when it has been sent and logged.
Charging would save nothing, and would make `count` of a large key fail. A counter's cost could not even be told from its value.

That was wrong for a read of *several* keys, as an independent attack showed. With a `limit` on the state, as the manual advises, 15 KB
of keys made a workflow log 120 MB: nodes with 256 MiB grew to 823, and the leader was deposed. Such a read is now limited by the size
of its result, which both forms can tell, and abandoned early by its stored bytes, which only a cluster can. Charging each key the most
that its type allows would have needed no second limit, but would have allowed only 32 keys of a plain `Max<Text>`. The same attack put
8,000 facts under a `limit 4` in one merge, since only the facts already there were counted, and made calls with addresses too long
ever to be sent.

**Rules** cannot fault: nobody is there to be told, and stopping makes the result depend on order. But a rule with two loops could
exhaust every replica, again after each restart. So a rule has sixteen times the budget, and the node says when one is stopped. A run
just within that took 180 ms. Incremental rules would be the real cure.

| Quillmart's emitted code, in instructions (cachegrind) | add | remove | view, 3 lines | view, 500 | checkout, 3 lines |
| --- | --- | --- | --- | --- | --- |
| before | 6,277 | 3,829 | 6,686 | 825,689 | 34,346 |
| after | 6,305 | 3,847 | 7,013 | 879,547 | 36,311 |

In the standard mix that is about 250 instructions a request. A request takes some 28 µs of CPU in all, so we expected under 0.5%.
The timings below do not confirm that. The worst of nine costly programs, at ten sizes each, ran for 5 ms on a busy machine.

On real processes both requests above now get 422, and no election follows. What the runtime then does with the largest step that is
allowed is not as quick: with a 10 MB answer of escaped text, a fold to 2 MiB, or a take from 14,000 keys, other requests to the shard
waited 300 to 400 ms, on a machine with five times as much work as cores. Lower limits would have left a full cart little margin.

A cart of 1,024 lines with the longest ids spends 1.4 MB of its 8.4 at the worst step of a checkout. Racing writers could leave three
times as many lines, which still check out. The view of a sealed cart shows its lines twice, so it would fault from about 2,950.

**Timed** in turn, at 90,000 requests a second on 8 cores, for 15 s each ([results](../bench/results/siege.json)):

| | CPU µs a request | p99, ms |
| --- | --- | --- |
| before the budget, `4644ae0` | 50.4, 50.5 | 6.5, 7.2 |
| with it, `d15f072` | 52.9, 52.1 | 6.7, 6.5 |
| before all the defences, `fbb993e` | 49.3, 49.6 | 6.1, 6.1 |
| with the budget, the shelf, authentication and the retry window | 47.6, 50.7 | 6.4, 6.5 |

So the budget's commit took 3% and 5% more, and **a cost under 2% has not been shown**. Yet two runs of one commit differ by 6%, the
cart nodes, which run no flows, rose as much as the rest, and all the changes together cost nothing that shows. A third round is void: the
host starved the machine, and all four missed. Beside that traffic, 20 of the requests above each second left shoppers within their limits.

**Tests.** `crates/emit-tests` compares what the two forms have spent at every step, to the byte. With both
budgets lowered to 1,500 bytes, so that half of all answers were faults, 60 random programs passed 20 seeds each in the simulator.
Writing the costs down showed one
old difference between them: emitted code skipped the later keys of a `close`'s path when an earlier one was absent, and so missed a fault.
