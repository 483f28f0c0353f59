# 116. A forced recovery from half a snapshot stranded suspended workflows and their locks

## How it showed
In 2 of 600 random schedules with forced recoveries, a suspended workflow was listed, but nobody ever looked at it. So a payment would never be retried, its cart would stay frozen, and `status` would not say so.
A scripted test then showed the opposite too: a cart that was `busy` for ever, with no workflow to list or cancel.

## Cause
A founder that was fetching a snapshot has a store of two moments, and the rest of its state is of the earlier one.
So the calendar's count and cursor did not fit its entries, and a calendar that counts no entries does not run. And a workflow that had ended could be gone from the directory while its stored lock was still there.

## Fix
A forced recovery empties the calendar. The leader then walks the directory, and gives each workflow a new reminder (`leader/suspended.rs`). Its place in that walk is replicated.

In a group that has been recovered, a stored lock counts only if its owner can be found. Otherwise the owner is like any forgotten workflow, and a key that it had frozen is [in doubt](22-forced-recovery-reopens-a-paid-cart.md).

## Test
`protocols/half_snapshots.rs` forces a recovery after each packet of a snapshot. Both tests failed before. With the fix, 1,500 of the random schedules left no workflow.

## Cost
The format changes. After a forced recovery, the leader reads its first partition once, and looks at every suspended workflow as if it had only begun to wait. The old reminders stay on disk.
These are reasoned, and not measured.

## Review
The first fix left a repeat of a request whose workflow was forgotten in this way with no answer, for ever, and with nothing listed: its answer key still led to that workflow.
It now runs again, as it would had the founder never heard of it, and makes its calls under their old keys. `a_repeat_of_a_request_whose_workflow_was_forgotten_is_answered` failed before.
Someone who had not written the first fix read the refilling of the calendar and the rule for locks, and found nothing more.

A later reader found a workflow that nobody could end. Half a snapshot had left its answer in the store, and its journal at a call, which only the flow can end. Such an answer is now ignored, and the workflow is replayed as usual.
The test that is now `a_request_that_was_answered_in_the_snapshot_leaves_no_workflow_that_cannot_end` failed before.

A founder that has a log now [undoes its half of a snapshot](210-half-a-snapshot-counts-twice.md), so these rules are still needed only for one that had none.
That also mended the gauges of workflows, which could count forgotten ones for ever. `workflows_that_were_forgotten_are_not_counted_for_ever` failed before.
