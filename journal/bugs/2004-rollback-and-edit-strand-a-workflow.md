# 2004: after a rollback, the next edit stranded a paid workflow

**Found** by independent testing of the fix of [2001](2001-retired-limit-lowers-the-budget.md). Version 2 added a program's first `limit`. An order spent 12 MiB, and was charged.
Version 2 was rolled back, and version 3 changed the workflow. The order then got 504 for good, and awaited a version that the build had.

**Cause.** Versions 1 and 2 give the workflow one number, since the budget is not in it. A node takes the first carried program that has the number. After a rollback that is version 1, with 8 MiB.

**Open.** `verify/bugs/clients/rollback_and_edit_strand_a_paid_workflow.py` is expected to fail. [2003](2003-errored-workflow-goes-on.md) has the fixes that are left to try.

**Rejected, on paper.** To have `yielded_versions` prefer the carried program with the larger budget. If version 2 had lowered the budget instead, a workflow that had overrun it would go on at version 3, which is 2003 again.

## Outcome
Fixed in 0.6.0: [a workflow keeps the budget that admitted it, and logged work has none](../logged-budget.md). `costlier_replay.rs` has the tests, and replaces the script.
