# 2003: a workflow that waited for an operator went on under a larger budget

**Found** by independent testing of the fix of [2001](2001-retired-limit-lowers-the-budget.md). An order was charged, overran its 8 MiB, and waited for an operator, who may refund it then.
After an edit that retired a state, it was shipped and got 200. So it was after an upgrade from 0.4.0 of a program that had a `retired state`.

**Cause.** A runtime error is not logged: each replay meets it again. The budget is in no workflow's version, so the new code replayed the order with 24 MiB.

**Fix, in part.** The fix of 2001 is undone. So neither a `retired state` nor that upgrade raises the budget. `retiring_a_state_raises_no_budget` failed before.

**Cost.** 2001 is open again.

**Still open.** An edit that adds a program's first `limit`, or its first at a role with five replicas, does the same, as it did in 0.4.0.
`verify/bugs/clients/errored_workflow_goes_on_under_a_larger_budget.py` is expected to fail.

**Left to try.** Neither has been built. Both would have a workflow keep the budget that admitted it, which also mends [2004](2004-rollback-and-edit-strand-a-workflow.md) and the workflows of 2001.
- Log the budget at admission. That changes the disk format.
- Put the budget into the version. Then either the programs with a `limit` or those without get new versions, and the frozen examples pin those.
  A former number would still not say which budget it had, and each such edit would change every workflow, so that more edits take two steps.

## Outcome
Fixed in 0.6.0: [a workflow logs its stop and its budget](../logged-budget.md). `costlier_replay.rs` has the tests, and replaces the script.

A stop from before 0.6.0 is logged only at its next replay. `upgrade` and `up` refused an edit that raises the budget until then, but a build by hand did not, as an independent reading found.
It now [needs the operator's word](../old-data.md). The test is `a_build_refuses_each_edit_that_old_data_could_spoil`.
