# 17. A backup that was copied over a data folder was trusted

## How it showed
A Cart replica was backed up, had its disk replaced, and worked on. The backup was then copied over its folder, as `cp -a` does. The replica replayed the end of the new log
onto the backup's store, reached its anchor, and served. An order was confirmed without an acknowledged add.

## Cause
The store, the log's segments and the anchor were joined by position alone, and positions are used again.

## Fix
They are now joined by salts (`disk/src/chain.rs`). A segment's file name has its predecessor's salt, so one rename changes everything and no header can be stale. Each checkpoint
stores the segment that holds its position, and the digest of the node's identity, with which the chain also begins. A start follows the chain, and a later segment that has a record and is
not on it is damage. So is a peer's store. The checkpoint's own segment may be missing, and the log may be empty.

A relative: a backup of a running node can hold writes that a power cut then undid. Where a later segment overlaps them, it wins, provided that it begins after the checkpoint. And the anchor now
always names its segment, so data that reaches the anchor's position by other writes falls short of it.

## Test
In `disk/src/history_tests.rs`, these fail without the fix: `a_backup_of_an_earlier_disk_that_is_copied_over_a_folder_is_set_aside`,
`a_peers_store_is_set_aside_even_if_it_is_ahead_of_the_log` and `writes_that_were_undone_do_not_pass_for_those_that_took_their_positions`.
`a_log_that_lacks_only_what_the_checkpoint_covers_is_trusted` and the crash tests, which stop the code at every system call, show that sound data passes.

## Cost
The format changes: the names of segments, the anchor, and one more entry in each checkpoint. A checkpoint passes through the log's thread, so it may wait for one sync (reasoned, not measured).

## Review
An independent review read the chain against power cuts, failed rolls, recycled segments and old anchors, and found no way for sound data to be refused.
It added `sound_data_is_trusted_wherever_checkpoints_and_restarts_fall`, which passed: 240 runs, with checkpoints that lag by any amount and segments that are used again.
By reading, the store is opened before the chain is judged, and the library then deletes the tables that its manifest does not list. So after a backup had been copied over a folder, what was set aside lacked the newer tables.
That is [85](85-a-start-deletes-what-may-be-the-only-copy.md).
