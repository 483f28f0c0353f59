# 49. A rule's backlog refused writes that no rule reads

## How it showed
A rule copied each post to an archive whose shard was down. Once the backlog had an eighth of `memory`, every write to the authors' shard got 503, even to a state
that no rule watches, although that shard had all of its replicas.

## Cause
The backlog was only in memory, and the one way to bound it was to tell gateways that the whole node was overloaded.

## Fix
Rules no longer have writes refused. A backlog that is over its share of memory, or has 200,000 keys, *spills* further keys: each gets a one-byte mark in the store (`node/src/crdt/spilled.rs`).
Over its share, a key that is listed already forgets its delta. When there is room, marks are taken up in the order of their hashes, and the rules run on those keys' whole values,
which is safe since [05](05-rule-over-its-budget-loses-facts.md). Marks, their count, the list and the values are in one checkpoint, and replaying the log notes every later change again.

A review on paper found two flaws. A steady load could keep the backlog too full for any mark to be taken up, so marks now get up to half of the jobs even then.
And a look for marks also walks over those that were deleted, so one look covers only 1/1024 of the shard.

## Test
- `node/tests/protocols/rule_backlog.rs` has a backlog of a few large changes, one of 10,000 keys, and restarts while marks wait and while they are taken up. All three fail without the fix.
  The first replaces `a_backlog_of_a_few_large_changes_has_new_writes_refused`, which required the refusal.
- A third of the simulator's ordinary seeds list only one key. The planted `SpilledKeyForgotten` is caught at seed 23 of `reach`.
- The reproduction passes. On real processes with 128 MiB, 60,000 keys of 1 KB were also written during an outage, every replica was killed and started, and all were derived afterwards.
- No test shows the marks' share of the jobs under a steady load.

## Cost
All of this is reasoned, and not measured.
- The format changes: the store has a new space of keys, and a checkpoint has their count.
- A change to a key that cannot be listed costs a read of the store. The key's rules later run on its whole value, and send again what they had sent before.
- Nothing slows down writers whose rules cannot keep up. The rules then fall further behind, which `becalm_rule_backlog` shows.

## A dead shard still held up the rules for all others
Passes that waited for a dead shard kept the rules' memory, and their keys' later changes. With one of two target roles down, on real processes with 16 MiB, the other had only 460 of 3,000 facts.

Now a pass writes to each shard by itself (`node/src/crdt/rule_targets.rs`). A shard that completes nothing for a second is sent an empty merge, and if that has no answer for two more it is *silent*. Its writes are then given up,
and each key that owes it something gets a mark in the store. When the empty merge is answered, or at a start, the marked keys are run whole. The same run then had all 3,000 during the outage, and both roles had them all afterwards, with a restart of the sources between.

Three tests in `node/tests/protocols/rule_targets.rs` fail without this. Another has restarts, and a shard that comes and goes. The last has a shard whose every answer takes 5 s. That one fails if patience does not follow
the time of the shard's last answer, since each write is then given up before it ends.

The costs are reasoned, and not measured. Other keys can wait for 3 s as an outage begins. After it, marked keys send again all that follows from them, and a round that fitted on new facts may not fit on the whole key, which is reported.
The format has another space of keys.

## Review
An independent review read the marks, their count and the checkpoint for a lost key or a loop that never rests, and found none. The run that is described in [05](05-rule-over-its-budget-loses-facts.md#review) had no write refused.

The [random schedules](95-derived-facts-lost-by-a-forced-recovery.md#review) for rules also passed over silent shards, and lost nothing. They fail at their first seed if a key that leaves out a silent shard gets no mark.
A shard whose disks hang, but which could still answer a probe from what it has synced, was tried by a script. Its replicas fall silent, so it holds up no other.
