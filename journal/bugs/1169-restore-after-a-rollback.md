# 1169. A restore after a rollback did not start, or served the edit

## Who found it
Independent testing of backups, of edits and of operators' tools: `backups/drill_fails_after_a_rollback`, `edits/backup_after_a_rollback_does_not_start` and `operators/restore_serves_an_edit_that_was_rolled_back`.

## How it showed
After an edit that added a state was rolled back, `up` refused the restored folder. On machines, binaries that carried a mistaken lifetime served it, and deleted the restored data.

## Cause
`restore folder` made the served version the program, but the data has the newest one's clauses, and `up` could serve only its program. `restore plan` wrote no `serve` if the backup's version was the newest of its own build.

## Fix
A restore always writes `serve`. `restore folder` makes the newest version the program, and `up` keeps that `serve` for as long as it is given that very text. Any other program is judged as an edit of the served version.
The first fix still judged the served version by the guards, and so refused a rollback to a shorter lifetime, as an independent tester found (`guards/drill_refuses_a_backup_after_a_rollback`). [1045](1045-gaps-in-the-guards.md) has that fix.

## Test
`a_restore_serves_the_version_that_its_backup_served`, and `a_drill_starts_after_a_rollback_to_a_shorter_lifetime`.

## Cost
After a restore on machines, an upgrade by hand must change `serve`, as after any earlier upgrade.
