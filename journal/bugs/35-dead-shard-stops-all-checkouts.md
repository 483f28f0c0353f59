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
Such workflows are stored, and looked at, until their shard is back. Each look keeps one in memory for 3 s. No format changes.

## Review
Someone who had not written the fix scripted `protocols/answered.rs`. A restart of either leader at each of 60 packets after the commit arrives, late copies of it, `cancel`, `resolve` and an edit
neither lost nor repeated the commit, the call or the answer.

They found one new bug. Each look at such a workflow waited 3 s for the dead shard, and those looks took all the memory that looks may have. With room for eight workflows and 68 of these, a stuck call on a healthy shard was never
retried once it was suspended, and so needed an operator. While settlements are timing out, these looks now get half of that memory, and the rest are left until their next reminders.
`looks_at_a_dead_shard_do_not_hold_up_the_retries_of_a_call` fails without that. By reading, looks that wait for a *read* of a dead shard can still hold up the others, as they could before.
