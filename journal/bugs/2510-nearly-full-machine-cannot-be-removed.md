# 2510. A nearly full machine cannot be removed

## Who found it
An independent test: `scaling/nearly_full_machine_cannot_be_removed`.

## How it showed
For 150 s the move failed with "the disk is nearly full", and the replica never started blank.

## Cause
The planner had a list of symptoms by which a replica cannot be moved, and this was not on it. Nor was rot, or a bad block, that only the copy meets.

## The fix
The source reports an image that keeps failing (at first [the destination reported any failure](2840-healthy-source-starts-blank.md)), and the replica then counts as ailing. Failures count for as long again as they have lasted, so that a few before a long copy that succeeds do not give the replica up.

## The test
`a_replica_whose_copy_keeps_failing_starts_blank_after_a_minute` and `a_replica_that_cannot_read_its_store_is_not_moved_but_starts_blank`, in `plan/turn_tests.rs`.

## Cost
Such a replica takes a minute to leave, and its shard has no spare copy while it catches up. Its old data [stays until then](2506-agent-deletes-the-last-readable-copy.md).

## Wrong guesses
Pinning an image on a low disk looked cheap, since tables are links. But it keeps every table that a compaction replaces, on a disk that has no room for those.
