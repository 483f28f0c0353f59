# 05. A rule that went over its budget lost derived facts for ever

## How it showed
With no fault, in the shipped `reach`: 700 nodes have an edge to `hub`, `index` has edges to 700 others, and one edge joins the two. None of the
490,000 new paths was ever derived. A rule that copies each post to 10,000 followers did the same after an outage of a few seconds, because the posts
that had waited ran together, and after a restart, because the rule then ran on the whole key.

## Cause
The budget of 128 MiB was for a whole run. A run that needed more derived nothing, and its key was struck off the backlog. So the result depended on
how many facts happened to be run together.

## Fix
- The budget is for one *round*, which is one way through the rule's steps (`data/src/rule.rs`, and the interpreter likewise).
- An emitted rule can stop between two turns of its loops, and go on from that position later. The node keeps a copy of the run's input, and derives and saves
  a slice of about 8 MiB of costs at a time. The key stays listed until the last is saved. A restart runs the whole key again, in slices.
- A round that is over the budget by itself is skipped, and the other rounds go on. The rule is then *stalled* on that key, which stays in checkpoints, and
  is reported by the log, `becalm_rules_stopped` and `becalm status` until the rule has run on all of it. Each start tries that. Rules cannot be edited once there is data,
  so the budget now rises with `memory`, up to 1 GiB. `becalm run` prints the same notice.

Halving the input was considered. It cannot divide a rule that joins a field with itself, or that counts what it goes through.

A review on paper found that a key with thousands of costly rounds would take all of its replicas' time. A job now rests after such a round, for 1 s for each 128 MiB.

## Test
- `node/tests/protocols/rule_passes.rs`: many slices, restarts and changes between them, memory, the rest, and a stall through restarts to its end. Six of the
  seven fail when a run of several slices is dropped and stalls are left out of checkpoints. The other shows that slices wait for each other.
- `emit-tests/tests/emitted/rules.rs`: slices of any size derive the same, and both forms go over the budget at the same size. It replaces
  `a_rule_stops_at_the_same_size_in_both_forms`, which required the old behaviour.
- The simulator's small chunks make slices of one or a few rounds. The old bug is planted as `LargeRunIsDropped`, and is caught at seed 5 of `reach` and of `rules`.
- The three reproductions pass on real processes.

## Cost
All of this is reasoned, and not measured. Nothing that is stored or sent has changed.
- A large product is now computed and sent, however long that takes. Later changes of that key wait for it, and a restart begins it again.
- Each slice decodes the run's input again.
- A job holds a copy of its input for each rule. Jobs may pass their share of memory by one job and one pass. So a key that alone fills the share, which is an eighth
  of `memory`, keeps other keys' rules waiting until its job ends.
- A node does nothing else during a round, so one of 1 GiB may cost it an election.
- Each stalled key keeps its name in memory, outside the node's account. Making one takes a round of 128 MiB.
- A stall can be a false alarm: the rounds may all have fitted when they ran on deltas, and not fit on the whole key after a restart.

## Review
An independent review read the slices, the jobs and the checkpoints for a way to lose a fact, spin or panic, and found none. On real processes with 16 MiB, four rules (a product with a division by zero, a
self-join, a threshold and a chain into a counter) took 12,000 writes while their target was down. The watched shard was killed over and over, in part or whole, and one data folder was deleted. The counts and maxima at every target
then agreed with a separate computation of the 1.17 million facts. That was one run, and no round in it was over the budget.
