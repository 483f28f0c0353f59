# 35. One dead shard of carts stopped the checkouts of all the others

## How it showed
One of two shards of carts lost its majority, and shoppers went on trying to check its carts out. Soon every checkout got 503, also when all traffic to that shard had stopped.

## Cause
A seal that gives up owes a reopening of its key, which a dead shard never acknowledges. Its workflow had answered, but could neither end nor be suspended, and these filled the group's memory.

## Fix
A workflow may be suspended in any state that has no deadline, once it has waited 3 s for a shard. A look at it does what a new leader does with an inherited journal, and sends again its effect and its settlements.
What a new leader would know besides is stored with it (`leader/suspended.rs`):

- **Its locks,** also that of a commit which no majority has yet. Without that, the next thaw would reopen a paid key. A seal that meets such a lock waits, and has its owner looked at.
- **An answer that was stored with its commit** is *withheld*: it is neither told early nor lost.
- **A fold that it awaits.** Watermarks pass a suspended workflow, so the fold's shard is told to move its records to the store meanwhile, and never turns the workflow's own copies away.
- **Whether it owes anything,** and whether it has [lost a hold](22-forced-recovery-reopens-a-paid-cart.md).

Looks that wait for a dead shard must not hold up the others, whatever they have asked of it. When room is wanted, a look that has taken four times as long as most is dropped, unless it is among those that are spared, which have half of the room (`scheduler/looks.rs`).

The first fix suspended only workflows that had answered. That left releases, increments and folds at a dead shard to fill the group.

Dropping the reopening, and leaving the key to be thawed, would have been shorter. But not every state's keys are thawed, and the simulator's "no hold is left" would have had to be eased.

## Test
In `protocols/suspension.rs`, `seals_that_gave_up_on_a_dead_shard_leave_room_for_other_workflows` failed before. Two more show that such a workflow keeps its answer, and still reopens its key or commits its take.
`protocols/owing.rs` has the rest: takes, increments, folds and reads at a dead shard, and a suspended commit under thaws, restarts and edits. Each failed with the first fix alone.

## Cost
Such workflows are stored, and looked at, until their shard is back. Each look keeps one in memory until its shard has answered nothing for 3 s. What is owed is sent at the next look, and so can be a pause late unless a client asks.
While folds for a group are suspended, that group keeps the outcomes of the same sender's other folds on disk, for ever. Each look at a fold costs a Raft entry. The format changes. These are reasoned, and not measured.
A forced recovery that forgets the end of a fold may now make it again, where the workflow used to wait for ever.

## Review
Someone who had not written the fix scripted `protocols/answered.rs`. A restart of either leader at each of 60 packets after the commit arrives, late copies of it, `cancel`, `resolve` and an edit
neither lost nor repeated the commit, the call or the answer.

They found one new bug. Each look at such a workflow waited 3 s for the dead shard, and those looks took all the memory that looks may have. With room for eight workflows and 68 of these, a stuck call on a healthy shard was never
retried once it was suspended, and so needed an operator. While settlements are timing out, these looks now get half of that memory, and the rest are left until their next reminders.
`looks_at_a_dead_shard_do_not_hold_up_the_retries_of_a_call` fails without that. By reading, looks that wait for a *read* of a dead shard can still hold up the others, as they could before.

That fix had a flaw of its own. A small suspended set is looked at every second, always in the same order, so the same workflows were left out every time, and a commit for a shard that was back
waited as long as another shard was dead. While settlements are timing out, reminders now come after one or two seconds at random, which may delay any look by a second.
`looks_at_a_dead_shard_do_not_keep_a_commit_from_a_shard_that_is_back` failed before.

The rule that now drops overdue looks has replaced that half for answered workflows, and passes both tests.

Review on paper of the second fix found that a fold could be made twice: a leader looked at a workflow whose suspension was not yet committed, was deposed, and its copy arrived after the record was gone.
A look now waits for a commit before it sends a fold. `a_fold_is_made_once_although_a_leader_that_was_deposed_had_suspended_it` fails without that.

Someone else then wrote `protocols/random_suspensions.rs`, in which workflows of 16 shapes are suspended after as little as a millisecond, among cuts, late packets, hung logs, restarts, lost disks, edits, `cancel` and `resolve`.
In 1,500 seeds, with one to three groups, no fold, increment or take was made twice or lost, every repeat got the same answer, and no hold, stored lock or count of folds was left.
A watermark that never keeps folds is caught in about one seed of fifty, and so not by the 40 that the test runs; `owing.rs` guards that. The simulator reaches little of this: in 1,500 seeds of Quillmart, one dropped an overdue look, and none looked at a workflow that had answered.

They found one flaw by reading. A look ended after 3 s even while its step was getting done, and the next began that step afresh, so a step of many keys at a slow shard never ended unless its client kept asking.
A workflow now stays in memory while what it has asked for advances. `a_step_that_takes_longer_than_a_shard_has_to_answer_…` failed before.

That left a shard which takes over 3 s for every single answer: it never got one to a look. Now one look in four waits twice as long, one in sixteen four times as long, and so on, unless it is dropped as overdue.
`a_look_gets_an_answer_from_a_shard_that_is_slow_over_every_one` failed before. By reasoning, a look at a dead shard now stays for 4.5 s on average, and a shard whose answers take 10 s needs sixteen looks.
