# 26. A full disk set a replica's data aside

## How it showed
The last sync of a checkpoint's manifest failed while a compaction ran, and then the compaction's own write failed. The replica set all its data aside.

## Cause
The checkpoint's manifest was in force on the disk, but the library did not know. The compaction took the same number for its own, and began by truncating that file.

## Fix
One gate surrounds every change of the manifest (`disk/src/gate.rs`). It is held until a failure has been judged, and is then shut for good unless the manifest on the disk is the library's.
A compaction gives it up while it merges, and takes it again in its filter's `finish`. The library has no way to fail there, so a compaction that finds the gate shut unwinds.
Unfinished tables are cleared away outside the gate, and never once it is shut.

## Test
`every_sync_of_a_checkpoint_fails_in_turn_while_a_compaction_is_under_way` holds a compaction in its merge, fails each sync with ENOSPC and with EIO, and cuts the power at every later step.
Without the fix it finds sound data set aside.

## Cost
None expected, since the library's own lock already made these changes take turns. It relies on where lsm-tree 3.1.10 calls its filter, and that version is pinned.

## Review
An independent review read the gate for deadlocks with `undo`, and for a change of the manifest that does not hold it, and ran the crash tests. It found nothing. It did not read the library's side again.
