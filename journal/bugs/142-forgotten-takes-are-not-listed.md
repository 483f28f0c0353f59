# 142. Units that a forced recovery left held were listed nowhere

## How it showed
It was found by reading the manual, and then scripted. A workflow held units when its shard was recovered from a replica that had missed its take. The units stayed held for ever, `status` was healthy, and no command listed or released them.
The same followed if the counter's own shard was recovered, and forgot a settlement.

## Cause
A hold is settled only by its workflow. The counter's group cannot tell one that is forgotten from one that is suspended, and kept no list of either.

## Fix
A take now names its workflow, and a hold that is moved to the store gets an entry in its group's first partition (`leader/holds.rs`). After a forced recovery of either group, each leader of the workflows' group asks for its older holds,
every 30 s until none is left. One whose workflow is gone, or lacks that take, in two rounds in a row is listed (`leader/scheduler/forgotten_takes.rs`). One round would not do, since the workflow may have settled it and ended while the answer was on its way.

`becalm status` fails meanwhile, and `cancel` releases the units. Nothing releases them unasked, because they may have been sold. There is no command that commits them.

## Test
`protocols/forgotten_takes.rs`, with one group and three, and with suspended workflows. Its three tests fail if no leader asks. The simulator, whose forced recoveries forget nothing, fails a run in which its operator finds such a take listed.
On real processes, the audit's `forgotten_payments` requires that just the missing units are listed, and that the stock is exact once they are released.

## Review
Someone who had not written the fix [followed the manual](../runs.md#following-the-manual-at-d96dc09) after losing checkout shards in part and whole, and no unit was missing or spare afterwards. After a stock shard was recovered, it was 23 units too high,
of which at most 5 were listed, since a take that the counter has forgotten whole cannot be. The manual also asked whether a take's units were sold, which cannot be looked up, since a take has no identity. It now has the operator check each counter.

Another ran 138 random schedules with 845 forced recoveries that forgot nothing, and no take was ever listed. In 195 that did forget, no unit stayed held, except in one. There a founder had copied a counter with a hold from half a snapshot,
and had no record of the take. That is [bug 210](210-half-a-snapshot-counts-twice.md), before whose fix `so_are_those_of_a_take_that_only_half_a_snapshot_has` failed.

## Cost
The format changes. A take's message and its record are some 20 bytes longer, and the hold of a suspended workflow takes one more write to store, and one more to end. After a forced recovery, each new leader of that shard sends one request to every group with counters,
and a leader of counters sends one message to every group of the cluster every 30 s, for ever. These are reasoned, and not measured.
