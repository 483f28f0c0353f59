# Rules run on deltas

**The problem.** A `watch` rule ran on a key's whole value, twice, for each change: once on the old value and once on the new, to
send only the difference. Before that it wrote the whole value to a majority. With 100,000 elements under a key of `examples/reach`,
each new one cost 123 ms and sent 3.3 MB.

## The rule
A rule's *inputs* are the fields of the watched value that it uses. A rule *distributes* over an input if all that it does with it is to
visit its facts one at a time. The compiler decides both (`plan/src/passes/rules_on_deltas.rs`). A replica notes which facts of a key are new
since its rules last ran, and for each input that has any:

- If the rule distributes over that input, it runs on the input's new facts and on all of its other inputs. For a join of two fields that
  is the product rule: Δ(a × b) = Δa × b ∪ a × Δb.
- Otherwise it runs on all of its inputs, and what followed from them before is subtracted, as it always was.

*Why it keeps the meaning.* Each round of the loops over such inputs sees one fact of each, and nothing else of them. If none of those
facts is new, and no other input has changed, the round has been run before. Otherwise one of the runs above has it.

A key's first facts, and a key that a checkpoint lists as unfinished, are run whole, as before. That is the base case, which a rule needs if it derives
something from an empty field or uses no field at all. With the pass off, a rule has one input, the whole value, over which it does not distribute.

*Durability.* A consequence must not outlive its cause. So the facts that a run was given are saved on a majority before what it derived is
sent. The new facts alone would not do, since an old fact that they were joined with may be on this replica only. Nothing that is stored or sent has a new form.

## What else was linear in the key
| | Now |
| --- | --- |
| Copying the old value for the backlog, and comparing with it | The backlog holds the changed paths (`crdt/delta.rs`) |
| Decoding the value | A rule is given only its inputs, which are ranges of the index |
| A merge of several facts, which copied and hashed the value, also in a replay of the log | Any merge that keeps the phase goes by the index |
| Moving the bytes behind a new fact | New facts wait in a write buffer of √n, until it fills or something takes the whole value |
| Anti-entropy | See below |

**Anti-entropy** took two differing offers in a row as a missed write. A busy key differs at most offers, by the writes in flight, and was then
sent whole. With all else done, that left a new fact at up to 12.8 times the bytes. Digests for ranges of one value would cure it at the root, but need
new messages and state for each large key. Never repairing a busy key would let a replica stay behind for ever. So the cost is amortised: after a repair, a bucket
with large values is repaired again once it has stopped changing, or has changed once for each 256 bytes of them. The price is that a replica which misses a write to a
key of 3.3 MB that never rests may wait 13,000 changes for it. Reads repair what they see meanwhile.

## Results
`bench/deltas.py`: three replicas and a gateway on four cores, with elements of 32 characters. Each figure is for one new edge, over all nodes. These are single runs
on a machine that was busy with other work.

| The key grows by | Clients | | CPU µs: 100 elements | 100,000 | ratio | Bytes: 100 elements | 100,000 | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `sources` | 1 | before | 1,460 | 112,546 | 77 | 16,762 | 9,418,180 | 562 |
| | | after | 979 | 957 | **1.0** | 3,256 | 4,832 | **1.5** |
| `sources` | 64 | before | 123 | 2,760 | 22 | 3,029 | 198,568 | 66 |
| | | after | 61 | 111 | **1.8** | 1,273 | 2,340 | **1.8** |
| `reaches` | 1 | before | 1,791 | 105,989 | 59 | 20,093 | 8,939,828 | 445 |
| | | after | 1,153 | 1,220 | **1.1** | 4,527 | 8,098 | **1.8** |
| `reaches` | 64 | before | 120 | 2,153 | 18 | 3,775 | 168,472 | 45 |
| | | after | 67 | 160 | **2.4** | 2,138 | 2,437 | **1.1** |

With one client most of the CPU goes on waking up, which flatters that ratio. Going by the index also shortened a restart: with 4,000 merges of two facts into a key of 50,000 in the log, it fell from 7.9 s to 0.6.

## What is still linear
- A checkpoint writes each changed key whole, and the next merge indexes it again. That is nothing for a key that takes many facts between
  two checkpoints, and all of the cost for one that takes a single fact. So is loading a key that has left the cache. Curing it means storing a value in pieces.
- A read, with its read repair; the repair of a write that really was missed; and a rule's first run after a restart, if the checkpoint listed the key.
- A rule that joins a field with itself, or two fields inside a map's entries, runs on the whole field. So does one that counts it.

## The budget
Each run has its own budget, and no run needs more than one on the whole value would. So wherever the reference stays within the budget, the result is the same. Beyond that,
a rule on deltas goes on deriving where a whole run derives nothing. The language already said that the result then depends on the history, but it no longer says that a rule stops for good.

## Tests
`sim-tests/rules.calm` has a rule of each shape, since random programs seldom join two fields: 4 of 1,500 did. The simulator catches a missing term of the product rule within
ten seeds of `reach`, a join of a field with itself that is wrongly run on deltas, and a checkpoint that lacks buffered facts. In 40 s on each of two programs it did **not** catch
saving only the new facts as the cause, so the runtime's own tests script that.
