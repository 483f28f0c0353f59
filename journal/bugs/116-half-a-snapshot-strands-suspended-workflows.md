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
A repeat of a request whose workflow is forgotten in this way still gets no answer. These are reasoned, and not measured.
