# 2001: retiring the last state with a `limit` stranded a paid workflow

**Found** by independent testing of edits. An order that had spent 12 MiB and been charged got 504 for good, and awaited a version that the build had.

**Cause.** A `limit` raises the whole program's budget, and the budget is in no workflow's version. So the new code replayed the workflow with 8 MiB in place of 24.
Repeats, and folds of values that were stored under the larger budget, would have got 422 too.

**Open. A fix was made, and undone.** It counted a `retired state` as one with a `limit` at each role, so that no edit lowered the budget.
That raised the budget of every program with such a line, even at an upgrade of Becalm, and a workflow that waited for an operator then went on ([2003](2003-errored-workflow-goes-on.md)).
A wrong effect is worse than a wait, and that fix brought it to programs which never had a `limit`.

**Tests.** `retiring_a_state_lowers_no_budget` and `verify/bugs/clients/retired_limit_strands_a_paid_workflow.py` are expected to fail.

**Wrong guess.** That a replay with a larger budget is safe.

**Rejected.** To take the largest budget of the carried versions lasts only while they are carried, and has the fault of 2003 too.

**Left to try.** For workflows, see 2003. Repeats and folds need more: a `retired` line that says what `limit` and role its state had would keep the budget, and raise none.

**Outcome for repeats and folds.** No edit may lower the budget below that of the served version, or of one that was rolled back. The state stays, unused. Older history is ignored, since a retired state cannot return, and
it is no clause, since data whose program has made that edit must still open. The test is `no_edit_lowers_the_budget`.
