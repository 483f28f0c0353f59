# 35. One dead shard of carts stopped the checkouts of all the others

**Part of this is still open.**

## How it showed
One of two shards of carts lost its majority, and shoppers went on trying to check its carts out. Soon every checkout got 503, also when all traffic to that shard had stopped.

## Cause
A seal that gives up owes a reopening of its key, which a dead shard never acknowledges. Its workflow had answered, but could neither end nor be suspended, and these filled the group's memory.

## Fix
A workflow that has told its answer may be suspended, once it has waited 3 s for settlements that nobody waits for: a reopening, or a take's commit. It owes no seal's decision by then, so it has no lock.
Its stored answer is left as it is, which is also how a look knows to do nothing but send those settlements again.

Dropping the reopening, and leaving the key to be thawed, would have been shorter. But not every state's keys are thawed, and the simulator's "no hold is left" would have had to be eased.

**What is left.** A workflow that may not answer yet still stays in memory: one whose take gave up on a dead shard, and waits for its release to be acknowledged. By reading, so do increments and folds there.

## Test
In `protocols/suspension.rs`, `seals_that_gave_up_on_a_dead_shard_leave_room_for_other_workflows` failed before. Two more show that such a workflow keeps its answer, and still reopens its key or commits its take.
`takes_that_gave_up_on_a_dead_shard_leave_room_for_other_workflows` is expected to fail.

## Cost
Such workflows are stored, and looked at, until their shard is back. Each look keeps one in memory for 3 s, so very many of them delay the looks at other suspended workflows, such as payments that no client waits for.
Review on paper pointed that out, and it is not measured. No format changes.
