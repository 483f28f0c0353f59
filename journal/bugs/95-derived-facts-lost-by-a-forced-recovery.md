# 95. Rules never derived again what a forced recovery had forgotten

## How it showed
A rule copied each author's posts to a feed, which another role kept. The feeds' shard lost all its disks, and was forced to recover. All 300 posts were still there, and `status` passed,
but every feed stayed empty, also after every post had been sent again. The same happens to whatever the one surviving replica of a shard had missed.

## Cause
Rules run on what is new, and a fact that is sent again is not. Nothing told a replica that what it had saved elsewhere was gone.

## Fix
A saved fact is lost only with all of the majority that acknowledged it. So each replica with rules remembers the incarnations of the shards that they merge into. When a majority of one has new incarnations,
it *sweeps* its own keys, and runs its rules on the whole of each (`node/src/crdt/rule_sweep.rs`). A sweep shares its turns with fresh changes as spilled keys do, goes on after a restart, and counts in `rule_backlog`.
An idle replica would hear of no incarnation, so each pings one replica of its targets every second.

## Test
Four tests in `node/tests/protocols/rule_sweeps.rs` fail without the fix: a shard that is lost whole, a survivor that had missed the facts, sources that were down meanwhile, and a restart during a sweep.
The fifth shows that restarts and one lost disk begin none. On real processes the feeds had 0 of 300 posts before the fix, and 300 with it.

## Cost
All of this is reasoned, and not measured.
- Checkpoints have another format, and each replica with rules sends a ping a second. With many target shards, an idle one takes as many seconds to notice.
- A sweep derives and sends everything again. One also begins when disks that are a majority of a target shard have been replaced in turn, although nothing is lost then.
- As after a restart, a round that fitted its budget on new facts may not fit on the whole key. The rule is then reported as stalled.

## Review
`node/tests/protocols/random_rules.rs` was written to break this fix. It has random cuts, late packets, restarts, lost disks and checkpoints, tiny memory, and forced recoveries of target shards of three and five replicas.
In 800 schedules the rules reached their fixpoint, and their backlog drained. A recovered shard whose third replica never joins begins no sweep, but it serves nothing until then either.

In one schedule a blank replica was told to found its shard just as its links came back. Another node then contradicted it, and it asked to be founded again, so the test's operator does that.
