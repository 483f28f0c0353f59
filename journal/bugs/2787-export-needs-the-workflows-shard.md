# 2787. An export needs the workflows' shard, and a backfill waits for idle workflows

An independent test of the fixes found it. It came with the fix of [2628](2628-moved-counter.md).

**Seen.** After an edit of a workflow, the export of a state that it merges into failed while the workflows' shard had no majority. And one old workflow that only waited, with no merge left, kept `send --export-of` from copying a set.

**Cause.** `export` passes on the failure of its count. `workflows_changing` goes by request, and not by the step that a workflow has reached.

**Fix and test.** They are with the first fix, in [2628](2628-moved-counter.md).
