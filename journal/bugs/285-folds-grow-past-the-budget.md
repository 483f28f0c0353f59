# 285. Workflows that folded large values took their own shard to seven times its memory

## How it showed
A tester of the fix of [bug 271](271-workflows-grow-past-the-budget.md) found it on real processes, with no fault. 200 workflows each folded a value of 200 KB four times. With a `memory` of 64 MiB, their replicas took up to 427 MiB, and there were elections. No answer was wrong.

## Cause
A workflow waited for room only for a large read or seal. A fold's outcome has the value before and after, and was always taken and journalled.

## Fix
It needs room too. If there is none it is thrown away, and in its turn the workflow sends the same fold again. Its operation id is live all that time, so the fold's record answers it.
As with reads, only a workflow's first large outcome waits. What it takes later counts against the room of others.

## Test
`a_wave_of_workflows_that_fold_large_values_…`, in `protocols/growth.rs`, had 10 MB on a budget of 2 MiB before. `a_fold_whose_outcome_had_no_room_happens_once` fails if watermarks leave out the workflows that wait for room.
In one run of the tester's script afterwards, the worst of those replicas took 84 MiB, and there was no election.

## Cost
An outcome for which there was no room crosses the network twice, and its record is kept for longer. That is reasoned, and not measured.

## Review
A tester of the fix found that it had caused a long wait. A workflow that held a seal queued for room behind others, each of which then kept its room for 3 s while it waited for that key. The key stayed frozen for 40 s with every node up.
A workflow that holds a seal now goes to the front of that queue, for a read or a further seal too. `a_workflow_that_holds_a_seal_already_is_the_first_to_get_room` failed before.
In twelve more of the tester's waves the slowest request then took 8.5 s, where it had taken 3.9 s before this bug was fixed at all. 11,511 folds under faults were each applied once.
