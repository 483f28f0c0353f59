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

## Still open
After a split, such an old take stays held and unlisted. `so_it_is_after_a_split` is expected to fail. If one heir listed it, an operator could release the take of a workflow that is suspended in a sibling.
