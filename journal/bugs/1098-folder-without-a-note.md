# 1098. A folder without a note was deleted after a forced recovery, and two smaller gaps in fixes

**Found by** an independent attempt to break the fixes of 1080, 1084 and 1088: `guards/folder_without_a_note_is_deleted_after_a_recovery`, `guards/file_named_notes_stops_all_backups` and `guards/zone_without_its_hyphen_is_another_zone`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A machine that had run without an agent was replaced. Its shard was lost, recovered by force and split. The machine came back, and its agent deleted the only copy of 40 keys. | A folder without a note was taken to be of the founding in its shard's vote, although it had not voted. | Such a folder is kept, except under `up`, where no replica ever has a second folder. |
| A file called `notes` in the place made every backup fail. | The fix of 1084 took that common name for a folder. | It is `becalm-notes`. |
| `zone-a` and `zonea` counted as two zones. | Punctuation was compared as a space. | It counts only between two numbers. |

**Tests.** `data_from_before_a_forced_recovery_is_kept_although_the_shard_was_split_afterwards`, `files_of_others_stay_however_old_they_are` and `a_slip_is_refused_with_its_line_and_its_cause` each have the case.

**Cost.** Sources that an earlier release had retired and not yet deleted are kept until an operator deletes them.
