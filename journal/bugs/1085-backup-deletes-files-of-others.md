# 1085. `backup` deleted other people's files, and a folder's marker made it panic

**Found by** independent testing against S3: `outside/backup_deletes_files_of_others` and `outside/folder_marker_stops_backups_and_restores`.

**How it showed.** `backup` deleted every file below `PLACE/locks/`, even through a link. With the empty object `backups/`, which S3's console makes, five commands panicked.

**Cause.** A listing was recursive, followed links, and could include the folder itself. Whatever it gave was taken for Becalm's own. `--keep` had the same mistake: it deleted files named like pieces at any depth, and anything in `backups/` that was named like a time.

**Fix.** A listing gives only what is directly in a folder. A lock must have a lock's exact name and size. A piece must have its exact name, in the folder of a node that a manifest knows. `--keep` drops only what it has read as a manifest.

**Tests.** `files_of_others_stay_however_old_they_are`, `what_only_has_the_name_of_a_backup_is_dropped_only_by_that_name` and `the_marker_of_a_folder_and_what_lies_deeper_are_not_listed`.

**Cost.** Pieces that a killed backup wrote for a node that no finished backup knows stay until one does.

**The tests, with the fix taken out.** The first fails if any name counts as a piece.
