# 2001: retiring the last state with a `limit` stranded a paid workflow

**Found** by independent testing of edits. An order that had spent 12 MiB and been charged got 504 for good, and awaited a version that the build had.

**Cause.** A `limit` raises the whole program's budget, and the budget is in no workflow's version. So the new code replayed the workflow with 8 MiB in place of 24.
Repeats, and folds of values that were stored under the larger budget, would have got 422 too.

**Fix.** A `retired state` counts as one with a `limit` at each role. No other edit takes a `limit` away, and that line stays for good, so no edit lowers the budget.
A replay with a larger budget was safe already.

**Test.** `retiring_a_state_lowers_no_budget` failed before.

**Cost.** A program that has retired a state lets an event spend 24 or 40 MiB, even if that state had no `limit`.

**Rejected.** To put the budget into the version would mend neither repeats nor folds. To take the largest budget of the carried versions lasts only while they are carried.
