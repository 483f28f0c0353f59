# 142. Units that a forced recovery left held were listed nowhere

**Part of this is still open.**

## How it showed
It was found by reading the manual, and then scripted. A workflow held units when its shard was recovered from a replica that had missed its take. The units stayed held for ever, `status` was healthy, and no command listed or released them.
The same followed if the counter's own shard was recovered, and forgot a settlement.

## Cause
A hold is settled only by its workflow. The counter's group cannot tell one that is forgotten from one that is suspended, and kept no list of either.

## Fix
A take now names its workflow, and a hold that is moved to the store gets an entry in its group's first partition (`leader/holds.rs`). After a forced recovery of either group, each leader of the workflows' group asks for its older holds,
every 30 s until none is left. One whose workflow is gone, or lacks that take, in two rounds in a row is listed (`leader/scheduler/forgotten_takes.rs`). One round would not do, since the workflow may have settled it and ended while the answer was on its way.

`becalm status` fails meanwhile, and `cancel` releases the units. Nothing releases them unasked, because they may have been sold. There is no command that commits them.

**What is left.** A founder that was fetching a snapshot may have copied a counter that counts a hold, while its records of holds are from before that take. No record then names those units, so they stay held and are not listed.
The cure is to count each counter's holds afresh from the records after such a recovery, which takes a walk of all of the group's keys. That has not been tried. Until then an operator can only add as many units again.

## Test
`protocols/forgotten_takes.rs`, with one group and three, and with suspended workflows. Its three tests fail if no leader asks. The simulator, whose forced recoveries forget nothing, fails a run in which its operator finds such a take listed.
`so_are_those_of_a_take_that_only_half_a_snapshot_has` shows what is left, and is expected to fail.
On real processes, the audit's `forgotten_payments` requires that just the missing units are listed, and that the stock is exact once they are released.

## Review
Someone who had not written the fix [followed the manual](../runs.md#following-the-manual-at-d96dc09) after losing checkout shards in part and whole, and no unit was missing or spare afterwards. After a stock shard was recovered, it was 23 units too high,
of which at most 5 were listed, since a take that the counter has forgotten whole cannot be. The manual also asked whether a take's units were sold, which cannot be looked up, since a take has no identity. It now has the operator check each counter.

## Cost
The format changes. A take's message and its record are some 20 bytes longer, and the hold of a suspended workflow takes one more write to store, and one more to end. After a forced recovery, each new leader of that shard sends one request to every group with counters,
and a leader of counters sends one message to every group of the cluster every 30 s, for ever. These are reasoned, and not measured.
