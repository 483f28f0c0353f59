# 1469. `cancel`, `resolve` and `reconcile` failed when a lead moved

## Who found it
The project's own tests on busy machines, which were [given retries](970-list-fails-while-a-lead-moves.md).

## How it showed
A command failed although its decision had counted, or was lost with its leader. Each change of leader began the quiet time again, so no call could be resolved while leads moved every five minutes.

## Cause
Three things were only in a leader's memory: a decision that waited, the word that one had counted, and the quiet time. Four commands each had their own loop around them.

## Fix
- The group stores a digest of each decision that counts, in the same entry, so any leader can confirm it.
- It stores how much of the quiet time has passed for its latest halt, every 5 s. Each halt sets that to 0, and a forced recovery, a split or a merge drops it.
- One loop takes every decision to each new term's leader. An answer from before the end of the quiet time is never sent twice. `cancel` names every workflow that did not end as it was told.

## Test
`a_quiet_time_ends_although_no_leader_lasts_that_long_and_then_stays_over` and `a_decision_that_has_counted_is_confirmed_by_a_later_leader` failed before the fix. `a_cancel_and_a_resolve_outlast_their_leader` uses real processes.
The retries are out of `fronts.rs`, `late_fault.rs`, `restoring.rs` and the audit's restores.

## Cost
About 30 stored bytes for each decision. After a change of leader, a call that was halted early waits as long as its group's latest.
