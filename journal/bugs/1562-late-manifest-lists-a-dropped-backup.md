# 1562. A late copy of a manifest lists a backup that was dropped

It was found by attacking [the notes of a place](../deleting-on-proof.md) on paper.

## How it showed
A request that writes a manifest times out, and its repeat succeeds. `--keep` later drops that backup with its files. If the first request lands after that, the backup is listed again, and does not restore.

## Cause
A backup was listed whenever its manifest was there.

## Fix
A drop writes `becalm-notes/ID.dropped` before it deletes anything, and no id with such a note is listed. The next drop deletes a manifest that has come back, and only then the notes that are over seven days old.
Each listing of backups takes one more request. `--no-lock` writes no note, on the operator's word that nothing else is writing.

## Wrong guess
That the note of doomed names could serve. A drop writes that before it knows whether it may go on, so two that were killed just then could hide every backup.

## Tests
`a_manifest_that_lands_again_after_its_backup_was_dropped_…` failed before, with four files missing from a listed backup. The simulation of backups lands a second copy of every write and deletion.
