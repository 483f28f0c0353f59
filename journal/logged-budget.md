# A workflow logs its budget and its stop

A runtime error was not logged, and the budget was in no version, so each replay judged the whole workflow again by whichever program ran it.
A larger budget set going a workflow that an operator may have refunded ([2003](bugs/2003-errored-workflow-goes-on.md)). A smaller one stranded a paid workflow ([2001](bugs/2001-retired-limit-lowers-the-budget.md), [2004](bugs/2004-rollback-and-edit-strand-a-workflow.md)).

## The rule
The journal decides, and the budget judges only new work.

- The admission's Raft entry has `Budget`, which takes two bytes. Every later run has that budget.
- Work that led to a logged step has no budget, since costs can change between releases.
- A runtime error that needs an operator logs `Halted`. The workflow is listed for an operator once that is committed: until then its successor may get another outcome.
- A replay that fails short of its journal is not halted. It waits for a program that can replay it.
- A fold's update has the largest budget in the build. Its outcome is logged once, so that changes no replay.

## Workflows of earlier formats
Their journals have neither entry. So the work after their last entry gets the budget of the first program with their version, as it did, and a stop is logged at the first replay.
Any other such workflow gets the largest budget in the build, which it logs with its next entry. To log that at the first replay would rewrite every suspended journal.

Suspended workflows are replayed lazily. Until all have been, `up` and `upgrade` refuse an edit that takes one over with a larger budget. `build` cannot see them, and the manual has the wait.

One case is left, and it is loud. Such a workflow logs nothing from the upgrade until after a rollback and a further edit, and the work since its last entry needs the budget that was rolled back. It then halts. No journal tells it from one that had stopped under the smaller budget.

## Options
| Option | Why not |
| --- | --- |
| Give logged work 40 MiB, through a flag of the thread | Built first. After a rollback, work that followed the charge still got the smaller budget, and now halted for good |
| One budget for all programs | It raises the budget of old workflows whose stops are unlogged |
| Put the budget in the version | The frozen examples pin their versions, and an old number would still not say which budget it had |
| Refuse every edit that comes with a new release | Only one that raises the budget does harm, and one start does not replay every suspended workflow |
| Send the budget with each fold | It adds a field to every take and fold, for what the build knows already |

**Wrong guesses.** The first attempt logged the halt wherever the body had errored, which also halted a replay that had only failed short of its journal.
And the end of a void fold cleared the halt before it, so a second one would have been logged just as the operator's decision was due.
