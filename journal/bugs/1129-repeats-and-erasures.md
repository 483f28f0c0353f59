# 1129. A workflow that was under way at an erasure told its callers the wrong thing

## How it showed
Independent testing of expiry and erasure found three cases.

| Script | What was seen | Cause |
| --- | --- | --- |
| `expiry/repeat_gets_erased_contents` | A repeat that began after a confirmed erasure got the erased contents. | It joined a running workflow, and nothing looked for the erasure. |
| `expiry/gone_is_told_before_the_erasure_commits` | A repeat got 410, and after a restart 200. | The repeat of an early answer saw an uncommitted marker, and was answered at once. |
| `expiry/second_eraser_loses_its_own_answer` | The second of two erasers got its receipt, and its repeat got 410. | The marker spares only the first eraser's answer. |

## Fix
One function, `Workflow::tell`, answers every caller. One that came after the erasure gets 410, and only once that is committed.
It is told when the workflow answers, and not when it comes, because the workflow may yet erase the key too. A later eraser spares its answer with a marker under that answer's own name, which its expiry replaces. So no stored type changes.

## Test
The three tests of `protocols/erased_answers.rs` failed before the fix. The simulator's oracle no longer excuses a workflow that was running.

## Cost
A repeat that joins a workflow looks up one more key, in a group that has lifetimes.

## A bug in the fix
A new leader cannot tell a late repeat from the attempt that began the workflow. Independent testing paused a leader, and a purchase's only attempt was charged and told 410, which says that it stored nothing.
A caller that joins such a workflow before its answer now gets 504, and its next repeat 410. The test is `the_attempt_that_made_a_call_is_not_told_that_it_stored_nothing_by_a_new_leader`.

An attempt that reached the new leader only after the answer still got 410. Now its gateway says 504 if a leader had acknowledged the request, or the term has changed since it was sent. The test is `an_attempt_that_reaches_a_new_leader_…`, which got 410 without that.
Doubting every request that was sent twice would have given 504 for ever on a disk that is slower than the resends.

An attempt still got 410 if the leader stayed, and all of its replies were lost until the workflow had ended and its answer was erased. A later copy of a `once` now has another round than the first, which its answer echoes.
Only an answer to the first copy is 410, and any other is 504. On a slow disk the first answer still comes first. The test is `an_attempt_whose_replies_are_all_lost_…`, which got 410 before.
In a program with an `erase`, a request that is resent before any acknowledgement may be sent its answer twice.
