# 1382. Erased bytes outstayed their time, and `status` passed

## How it showed
Independent testing of erasure, of scaling, of the core and of the manual's warnings found five cases.

| Script | Where the bytes were | Fix |
| --- | --- | --- |
| `expiry/erased_bytes_stay_at_a_role_that_read_them` | In the log of a role whose workflow had read them | Every role with Raft groups purges. |
| `expiry/slow_sweep_leaves_erased_answers` | In answers that the sweep had not reached | At an erasing role a round takes a quarter of `within`, and may read 33 MB a second. |
| `defaults/erased_bytes_stay_in_data_set_aside` | In `DATA/damaged` | A node that purges deletes that as soon as a majority has all of it. |
| `scaling/stalled_split_keeps_erased_data` | In the images and heirs of a split that waited | The agent drops those, and copies afresh, once they are a quarter of `within` old and it has waited several times as long as it copied. |
| `core/stalled_split_keeps_later_erasures_in_the_log` ([1212](1212-stalled-split-keeps-later-erasures-in-the-log.md)) | In log files that those images had leased | The same. |

## Cause
A purge covered the store, the log and the anchor of some nodes, and counted as done whatever else had a copy.

## Fix
Besides the above, a node keeps the age of each copy: store, log, images, sweep, audit, and the folders that were set aside, staged or kept. `status` fails and names one that is too old. What may be an only copy is never deleted for this.

A new process took its oldest table's age for that of its last purge. Ordinary merges renew tables too, so a node that restarted often might never purge its log. The file `DATA/purged` now has that time.

## Wrong guesses
- Purging only at the roles whose requests read an erasable state. That duty would have to outlast the request, and so be a new clause. Having Raft groups is one already.
- Letting a purge end every older image. A copy that takes longer than the time between purges would never end.
- Failing `status` at half of `within`, as the warning does. A node that is in time would then fail it.

## Test
`disk/src/overdue.rs` and `protocols/audits_of_keys.rs` test the reports. `erased_bytes_leave_every_file_…`, in `cli/tests/examples/erasure.rs`, searches every machine.
All three fail with the reports taken out. The purges themselves have not been taken out to try them.

## Cost
More roles rewrite their stores four to eight times in each `within`. An erasing role sweeps twice as often. A split that waits copies for up to a sixth of the time. Damaged data is not kept for inspection.

## Workflows that have not ended
A journal has its request and all that it has read, and cannot be replayed without those. So the bytes stay, and nothing said so.
In a program with an `erase`, each leader now goes round its lasting workflows sixteen times in each `within`, one every 2 ms at most. It replays each, and asks the deciding groups about the erasable keys that it has seen. `status` names one that has had an erased key for half of `within`.
`a_workflow_that_has_erased_bytes_is_named_until_it_ends` found none named before. Naming every old workflow would have failed `status` for any long wait.

A new leader counts that time afresh. With its version missing, only a workflow's own key is checked.

`erased_bytes_leave_every_file_after_a_split_…` adds a split, a merge, an export and a restore to the search of every file.

## Backups and drills
No node knows what a place of backups still has, and deleting a backup for an erasure could delete the only one. So [each backup has a deadline](../copies.md#backups), and `backup` fails while an earlier one is past it.
A drill cannot know of erasures that came after its backup, so it stays held until `reconcile erase` has told it, as any restore does.
The tests are `a_backup_fails_until_those_that_may_keep_erased_bytes_…`, which was the expected failure, and `a_drill_serves_no_key_that_was_erased_…`.

## A literal `within`
No edit lengthens a literal `within` (row K162). An edit that could was worked out on paper, and not built.
The guards could hold the shorter time until a consent, as they do for a setting. But the time is also a stored clause, so three more things would have to change:
`Clauses::covers` would ignore that clause's value, a node would stop keeping to the `within` of the older versions that it carries, and the checker would take the consent.
The first changes what stored clauses mean. `upgrade` tells a version that never served from one that was rolled back by those clauses, and could then no longer do so for an edit that only shortens `within`.
It would also withdraw the manual's word that no edit can lengthen it.

**That is no fault.** Such an edit would take no byte off a disk sooner. It would only end the report that bytes are late, for erasures that were acknowledged under the shorter time.
`status` fails when the time is missed, and a split or a faster disk meets it again. A program that wants the choice writes a setting. So the expected failure that asked for the edit is deleted, and `no_flag_lets_an_edit_take_back_…` tests the refusal.

## A retired state
No disk has the lifetime of a state that 0.3.0 retired, so no node may choose when its keys go. `reconcile delete` takes the operator's word for it, and works for any retired state.
Each replica ends the lattice keys with tombstones, so a peer's or an old disk's copy cannot bring one back. Each group removes its keys through its log, and leaves a marker for each value.
It is refused while the state is in the newest or the served version, or may be in that of a workflow in flight. To wait until no build carries it would take three more edits.
The test is `the_keys_of_a_retired_state_are_deleted_on_the_operators_word`, in place of the one that expected them to expire.
It searches every file of the cluster for a deleted key and its element. Its role has an `erase`, and so makes purges. A role with none makes no purge for this command, and its files keep the bytes until their tables are next merged.
