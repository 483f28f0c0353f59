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
