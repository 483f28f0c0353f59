# 1460. `resume` asked for no reconciliation

## Who found it
Independent testing of the documents' warnings: `defaults/resume_asks_for_no_reconciliation`.

## How it showed
After a restore, `reconcile list` printed a `resume` command, which succeeded with nothing barred, marked or counted. A cart was charged twice.

## Cause
`resume` knew only of work in flight. No record said that `bar`, `sealed` or `lower` had run.

## Fix
Each leaves [a receipt](../receipts.md) in the held shards, and `resume` needs those that the program calls for, or `--waive` with each one's name. A file with only its headings counted at first. A review found that an export of the wrong period would then earn the receipt, so it is refused again.

## Test
`a_restore_is_resumed_only_once_the_old_cluster_has_stopped_and_all_is_reconciled_after_that`, on real processes, and `a_checklist_outlasts_restarts_and_counts_only_for_its_own_founding`. Before the fix, the first one's first `resume` succeeded.

## Cost
A script that resumes with a step left out must give its waiver. A shard that was half reconciled under an earlier release needs its files once more.
