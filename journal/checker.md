# The checker and the plan

**The problem.** The split program is right only if everything that is not marked is monotone. We began with a dozen
mistakes to reject, which were only samples. Quillmart showed at once that a list would not do. Its `view`
replies with `[{ …, removed: line.id in so_far.removed } for line in so_far.lines]`: a list that gains items while a
field of each item changes. That must pass with no mark. Its `item` replies with `current.price_cents`, the second field
of a `Max`, which looks just as innocent and must not.

## Growth is an abstract interpretation
Each value gets a *shape*: a relation between its value now and its value after more facts have arrived. Shapes follow
the structure of the value, so a list has one trend for its membership and another for each field of its items.

Turned down by reasoning, not by trial:
- *One bit, growing or not, with a list of allowed operators.* It must reject `view`, or else accept merging those rows
  into a set, where the row with `removed: false` would stay for ever.
- *Monotone function types that the author writes.* It doubles every signature, and a helper such as "is it missing"
  is used both on final values and on growing ones. We analyse a function again for each shape of arguments instead.
- *Intervals for signs.* They would accept `if big then 2 else 1`, but have no end of distinct shapes to remember. We
  keep "always the least value" and "not negative", which is what `get(counts, k) ?? 0` and `sum` need.

Things that had to be decided:
- **A minimum falls, and that is growth.** A reply may show a `Min`, but not `100 - count(xs)`, though both fall. They
  are separate trends, *tightens* and *falls*, which are alike everywhere but in a reply.
- **Ranges are not trusted**, since they are checked only at the edge. So a sum of `Int(1..9)` fields is rejected, which
  will surprise people. The error says why, and a guard (`if vote.weight > 0`) is understood.
- **Each trend carries the read that it came from.** The first idea was to blame every growing read that an expression
  mentions, but that accuses the innocent one in `{ a: count(xs), b: count(ys) == 0 }`.
- **The same analysis finds constant keys.** Run a second time with the request's fields as what varies, "fixed" means
  "the same for every event". It sees through `let`, records and functions at no extra cost in code.

## Is it sound?
`crates/check/tests/soundness` makes a random well-typed expression over eleven lattices, has the reference
interpreter evaluate it as facts arrive one by one, and checks each pair of results against the shape.

A run of 1,000,000 expressions (139 s) found no counterexample. Of those, 323,433 were judged fixed; and of the ones
whose value was seen to change, 192,711 were judged growing, 8,733 shrinking and 169,463 unstable. The suite runs 40,000.
It began at 20,000, which gave 161 shrinking cases against the 200 that the test demands, so the count was doubled.

A test that finds nothing proves little, so we planted 16 unsound shortcuts, one at a time: trusting the sign in `sum`,
`*`, `?? 0` and `!= 0`; `get`, `tail`, `set`, `sorted` and `in` on what changes; a growing set sorting later; a guard
that outlives its clause; a cache that ignores arguments; and so on. **It caught 15. The survivor was "every field of a
`Max` rises", the very trap that Quillmart has.** The generator almost never took a field of a record that it had bound.
With those fields made leaves, it catches all 16.

Its first failures were not in the analysis. `resolve` refused `sorted(if c then a_set else a_set)`; and a shape could
call a set "not negative", which nothing reads, so we narrowed what the word promises.

Only the expression analysis is tested this way. The rules for flows are argued, and pinned by snapshots of 67
rejected and 20 accepted programs.

## Rules that the first design lacked
Each came from asking what a retry, or a second event, could do to a program that passed.
- **Two `once`s behind a race.** `if snapshot => once … call` beside another `once … call` has one `once` on each path,
  yet a retry can take the other path and pay twice. At most one branch of such a fork may have a `once`.
- **A `once` whose identity is a snapshot.** The same, more directly.
- **Check-then-act through a rule.** Merging into a state that a `watch` carries back into the one that was read.
- **A released seal is only a snapshot**, so acting on it in the same state is check-then-act too.
- **`until a + b >= 10`, where `a` was read earlier,** is monotone but may never end, since only `b` is read again.

One rule was loosened. "No arithmetic in a cycle" forbids shortest paths, so `x + n` with `n` not negative may go round
a cycle of `Min<Int>`: no value gets below the least that was there, and a minimum only falls.

## What it does not see
A fault is a branch that the analysis ignores: `1 / count(xs)` answers 422 exactly while `xs` is empty. Closing that
would forbid `+` on any growing number, since that can overflow. Two events that each read one state and merge into the
other are accepted if both reads are marked. `docs/language.md` lists these under the guarantee.

## Cost
We first capped the analysis at 256 argument shapes for a function and 200 levels of calls, against exponential blow-up.
The test for that never reached the checker: `resolve` already refuses a program that is too large with its calls
written out. The caps could only have rejected good programs, and were removed. A program near that limit (2,048 paths
through functions of 24 arguments) takes 21 ms. Quillmart takes 3 ms against a budget of 200. Both are medians of 21
runs of the whole release process, on a busy 32-core machine.

## The plan says what the runtime does, not what the theory allows
Adding to a bounded counter needs no order, and the design calls it free. But our runtime puts each delivery through the
counter's log, so that its decider sees it, and reads of it go to the leader. `explain` therefore lists Quillmart's
`restock` and `item` as coordinated, per item. A marked read of a lattice is the opposite case: it depends on order but
costs no agreement, so it is listed apart.

The emitter takes from the plan which role runs each workflow, fold and rule, and which roles need consensus. The
descriptions of protocols and of what frees each piece of state are the plan's own words, and no test ties them to the
runtime.

The picture is a lane for each role and a band for each flow. A general graph layout was not tried: an event is a
sequence of hops, and lanes need no layout engine and stay the same from one version to the next.
