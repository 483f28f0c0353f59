# 340. `cancel` made money in the ledger

## How it showed
Transfers of the `ledger` example were waiting for their payees' shard when the cluster was restarted without their version. Each finished its credit and stopped before its commit. An operator cancelled them, as the manual allowed. The payees kept the money, the payers got it back, and the clients were told 409 `cancelled`.

## Cause
Only a call counted as something that a cancellation cannot undo. A merge, a fold and a commit cannot be undone either.

## Fix
A workflow's lasting effects are worked out from its journal. A plain `cancel` refuses a workflow that has any. [Naming the effects](../naming-the-effects.md) has the design.

## What it cost
An operator must name a digest and judge each take, one workflow at a time. A workflow keeps up to 2 KiB of keys for each step with an effect, which is a few small allocations for each commit.

## Test
`a_plain_cancellation_neither_ends_nor_halts_a_workflow_that_has_changed_something`, in `protocols/half_done.rs`. The simulator catches the old behaviour as `CancelIgnoresChanges`.
