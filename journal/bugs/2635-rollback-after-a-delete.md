# 2635. A rollback after `reconcile delete` strands paid requests

## Who found it
An independent test: `tools/rollback_after_a_delete_strands_paid_requests`.

## How it showed
A state was retired and deleted, and `rollback` succeeded. New purchases were charged, met a deleted key, and waited for an operator.

## Cause
Nothing recorded the deletion.

## The fix
Each replica marks the state in the cluster's guards as it begins to delete it, and `rollback` refuses a version that has such a state.
Neither a change of `serve` by hand nor a deletion under 0.6.0 is covered.

## The test
`no_rollback_reaches_a_deleted_state_and_no_backup_guesses_the_served_version`.
