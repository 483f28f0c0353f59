# 1040. A rollback, a clean build, a new disk, a split or a spare shortened a lifetime

## How it showed
Independent testing of expiry, edits and scaling found it. Keys and answers that were promised for 30 days got 410 after seconds, with no consent:
`expiry/rollback_shortens_a_lifetime`, `expiry/clean_build_shortens_a_lifetime`, `expiry/upgrade_after_a_rollback_deletes_unasked`, `expiry/new_disk_takes_a_lowered_lifetime`,
`edits/edit_after_a_rollback_deletes_data`, `scaling/heirs_of_a_split_accept_a_shorter_lifetime` and `scaling/spare_expires_data_by_the_lifetime_from_before_an_upgrade`.

## Cause
One replica can expire a key for its whole shard. But a promise was kept only by a command's check against the served version, or by a file on one disk.

## Fix
The cluster keeps [guards](../guards.md), and no node's lifetime is shorter than its guard.

## Test
`a_lifetime_outlasts_a_rollback_an_old_build_and_a_new_disk_until_the_operator_consents` on real processes, and the tests of `cluster/src/guards`.

## Cost
A node with a lowered setting now runs, and is named by `status`, where it used to exit. A consent counts once, so the same change by hand needs `#2` the second time.

**The tests, with the fix taken out.** With no node restrained, the first fails: its note gets 410.
