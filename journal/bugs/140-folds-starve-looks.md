# 140. A flood of expensive folds kept suspended workflows from being looked at

## How it showed
In the review of [bug 93](93-responses-exceed-memory.md), by a scripted test. A group both runs workflows and makes expensive folds for another role's. While 300 clients kept asking for folds, a suspended workflow's failed call
was not retried in 20 s. Had that lasted until the end of its `retry for`, it would have needed an operator.

## Cause
A leader works through its run queue first, and made looks only with the time that was left in the iteration. A standing queue leaves none.

## Fix
The first look of an iteration needs no time to be left (`scheduler/paging.rs`). The limits on the work and the memory of looks still apply.

## Test
`the_retries_of_suspended_workflows_take_turns_with_folds`, in `protocols/busy_leaders.rs`, failed before.

## Cost
A busy iteration can be one replay longer. That is reasoned, and not measured.

## Review
Someone else read the fix for a busy loop or unbounded work, and found neither. They ran nothing against it.
