# 1162. A workflow in flight undid a recount

## Who found it
Independent testing of backups: `backups/recount_is_undone_by_a_workflow_in_flight`.

## How it showed
`seats` was backed up during cancellations, sold out, restored, and recounted as 0. After `resume` some seats were free, and one more booking was confirmed.

## Cause
A cancellation had folded, and had yet to return its seats. The lost cluster finished it, so the count had them. The restored workflow waited for `resume`, and added them again.

## Fix
[A recounted counter stops such an increment](../recounts.md), and leaves its workflow to an operator. The same search found that a transfer in `ledger` committed its debit after the count. That commit is now made before it.

## Test
`a_workflow_from_before_a_recovery_adds_nothing_to_a_recounted_counter_however_late_it_comes` and `units_that_an_increment_has_passed_on_are_committed_before_the_count`.

## Cost
One stored key for each recounted counter, and one round trip for each increment of a workflow from before a recovery. An operator must end each workflow that is stopped.

**The tests, with the fix taken out.** The first fails if a recounted counter confirms every increment.

## A request that was forgotten whole
One that only adds, such as a cancellation or a deposit, added again at its client's repeat, and `resume` did not ask for its bars. It now does, for every `once` that adds to a counter which is taken from.
The tests are `each_call_take_seal_and_erasure_needs_its_reconciliation_…` and the two of `restored_counts.rs`. A procedure that left those bars out needs them now, or their waiver.

No node can do more. Such a request has left nothing on any disk, so its repeat is the same input as a new request, which must take effect.
That leaves an increment with no `once` that the operator does not send again before the count, and a request that only takes and is not barred. The latter takes only units that the count found unsold.
The two tests of `protocols/forgotten_requests.rs` show those, and are expected to fail.

Both have since been fixed. [A count names its increments](../named-increments.md), and a held counter stores those that it has forgotten. `resume` needs the bars of every `once` that takes.
The two tests now pass with those steps, and `checked_files.rs` shows that `resume` refuses without them. A request that the operator's files leave out is still new to every node.
