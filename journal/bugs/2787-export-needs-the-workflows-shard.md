# 2787. An export needs the workflows' shard, and a backfill waits for idle workflows

An independent test of the fixes found it, and **it is open.** It came with the fix of [2628](2628-moved-counter.md).

**Seen.** After an edit of a workflow, the export of a state that it merges into failed while the workflows' shard had no majority. And one old workflow that only waited, with no merge left, kept `send --export-of` from copying a set.

**Cause.** `export` passes on the failure of its count. `workflows_changing` goes by request, and not by the step that a workflow has reached.

**Direction.** Take a failed count for `unsettled`, and allow a copy that can be run again.

**Test.** [`export_needs_the_coordinated…`](../../verify/bugs/tools/export_needs_the_coordinated_tier.py) and [`backfill_waits_for_a…`](../../verify/bugs/tools/backfill_waits_for_a_workflow_that_has_nothing_left_to_store.py) are expected to fail.
