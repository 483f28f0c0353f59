# 1602. A recut hid a take that a forced recovery had forgotten

## How it showed
[The design of names](../names-by-partition.md#left-for-the-recut) had left two cases, which became row K49 of [the known faults](../known-faults.md). Scripted tests showed both.

| Case | Cause | Fix |
| --- | --- | --- |
| One source of a merge had forgotten its part of a take, and the heir said that the take was remembered. Its units could be sold twice. | Only one key of a take was asked about in each group. | Once shards have been recut, one key of each partition is. |
| A forgotten take of format 18 or 19 was no longer listed after its workflows' shard was recut. | A group asked only for its own old name. | It asks for that of each first group whose partitions it has all of. |

## Test
`a_take_that_one_source_of_a_merge_…` and `a_forgotten_take_with_an_old_name_…`, in `protocols/forgotten_takes.rs`, failed before.

## Cost
After a recovery, a cluster that has been recut asks about nearly every key of each open take.

## A split
After a split, such an old take stayed held and unlisted. If one heir listed it, an operator could release the take of a workflow that is suspended in a sibling.

Now a leader refuses a recut while it has found such a take, or has yet to finish its first search. `scale` shows the reason, and goes on after `reconcile takes`. The node refuses, and not the agent, whose last look may be old. It cannot tell a split from a merge, so it refuses both.
`a_shard_is_not_split_until_its_forgotten_take_with_an_old_name_is_settled` replaces the expected failure.

## Still open
The other order: a workflow of 0.1.0 or 0.2.0 is suspended with a take across a split, and a recovery then forgets that workflow, or its settlement. `a_take_with_an_old_name_that_is_forgotten_after_a_split_is_listed` is expected to fail.
The heirs would have to ask each other who has the workflow. The same is left if a group has no leader at the moment when its shard is closed.
