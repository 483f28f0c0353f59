# Faults of the tests

Seeds that failed at 08985fa were each traced to a cause. Four of those causes were in the runtime: [90](90-gateway-with-no-roles-is-never-ready.md), [91](91-busy-key-stays-in-debt.md),
[92](92-surge-starves-some-requests.md) and [93](93-responses-exceed-memory.md). The others are here. [The changes](../test-changes.md#mending-the-simulator) say what each test now excuses.

## Seeds for which the simulator was at fault
| Seeds | Cause | Now |
| --- | --- | --- |
| `ledger` 9001383, `shop` 50042084 | A leader that is resumed from an image of its memory gives a used number to another event, which is only planned. The oracle knew a workflow by its number alone. | That is another workflow, which must have no effect. With this change alone, both seeds pass at 08985fa. |
| `auction`, 12 surges in 96 seeds | Lots were replaced for every eighth request that was sent, so in a surge most were never listed, and few bids got past their threshold. | Keys are replaced no faster than at the capacity. None of the first 168 seeds fails. |
| `auction` 30, 84 and 161 | Impatient clients try four times, so their workflows still filled the shard 3 s after the surge. | That shard is judged when their attempts are over. |
| `limits.calm` 9 and 27 | Clients that met a seal were late just after a dead shard had come back, as were those that met none. | Those are not blamed on the seal. |
| `ledger` 98, and others beside a slow shard | An iteration that had begun during the trouble stayed slow to its end, up to 15 s after it. That was most of why [a slow shard stayed down](46-slow-shard-stays-down.md). | A shard is fast as soon as its trouble ends, and must then serve its own clients again. |
| The fuzz target `compile`, on `corners.calm` | The second type checker did not know the escaping of an address. | It does, and `cargo test` gives it the simulator's programs. |
| The fuzz target `log` | Its damage copied a segment over the anchor, and after a recovery copied it back, which restores a backup. | Such a copy is not used again. |

## Overloads that still fail, and why
The scenarios were not changed for these programs. The first two rows are now the known issues [151](151-waiting-workflows-fill-a-shard.md) and [150](150-less-busy-keys-take-a-shard.md).

| Program | Cause |
| --- | --- |
| `oddments`, `late_faults`, and the resends of `corners` | They pile up workflows that wait: at a threshold, for an operator, or for a slow shard. Each costs a few messages a second, as documented. A simulated node is 300 times slower and its timers are not, so a hundred or two of them fill it. These programs have no steady capacity. |
| `rules` | Its writes go to two keys, which in a surge are deep in debt, and its reads to four. So the reads get the shard, as sharing by key intends. With debts turned off, seeds 4, 5, 6 and 10 keep over 85% of the capacity. |
| `chat` 1, and its pinned copy at 1 and 79, with `--slow-beside-greed` | The least grant is 2 credits, where a real one is 32. A debtor's eighth of it is rounded up to a half, at each of three gateways. Rounded down, 98% are prompt. |

## Blind spots
- **Seeds 231 and 596 of random program 19 fail, and are not mended.** Their replicas do not come to rest in 150 s. A rule there joins a key of about 60 facts with itself, and the seed's chunks of 16 bytes make each round a slice, which waits
  for a round trip. A trace showed 7,084 slices and steady progress. The wait for rest cannot tell such a rule from one that is stuck. Leaving out the time in which slices go on was tried, and taken back:
  both seeds were still at their slices after 750 s. So it has not been shown that they end.
- **Two seeds that once charged twice** no longer showed their bug. A scripted test now does, with that bug planted, and with a leader that believes the slowest clock.
- **Seeds that caught a planted bug** of flow control did so by little, and any change of timing could upset them. Each such bug now has several scenarios that suit it, of which most must catch it.
- **A key that a workflow leaves frozen** was noticed only if every replica had it so. A majority is now enough, and only endings that reached the log count.
- **Two events under one workflow number** would have passed for one. The second now fails the run.
- **The fuzz targets** are now compiled by `.ci/run`. Each was run for two to four minutes, from 5,108 inputs for `packets` to 6 million for `http`, and found only the two faults above.
- Request ids that are used again, and counters near their end, have had options and planted bugs since [1](01-answer-goes-to-another-client.md) and [2](02-numbers-run-into-the-next-term.md) were fixed.
- **The simulator's messages are too short to travel in pieces.** So `e0987a75` was built once with pieces of 24 and 40 bytes, with eleven other sizes shrunk in the same way, and in a third of the seeds with workflows suspended as soon as they wait.
  Of 10,300 seeds over fourteen programs, none was found to give a wrong answer. In 29, work did not finish in time, so their answers were not judged. The likely cause is the experiment itself: a lane carries one long message for each round trip, here nearly every message was long, and the seven seeds that were examined had a latency of 9 to 40 ms.
  That build is not kept. It also showed that printing a seed whose last read had failed made the simulator panic. That is mended, but has no test, since no other build is known to fail so.
