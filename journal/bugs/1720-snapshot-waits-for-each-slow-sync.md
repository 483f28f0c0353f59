# 1720. A snapshot never ended on a disk whose syncs were slow

**Part of this is still open.**

## How it showed
The review of known faults listed it, as K82, from the cost of [bug 45](45-slow-snapshot-exhausts-the-leader.md). With syncs of 3 s and 3 MB of writes a second, a new replica's copy began again and again.

## Cause
Each fetch waited for the last chunk's sync, and a chunk has at most 4 MiB of writes. So the copy was limited by the time of a sync, and not by what the disk could write.

## Fix
Once a chunk has had no room for new keys, that transfer's fetches go without waiting, unless over 16 MiB are unsynced or a checkpoint is behind. A fetch promises nothing. A transfer is not stored, and its chunks are logged in order, so a power cut leaves a prefix of them, as before.

The first attempt hurried only while the copy was behind. It never began again, but gained one chunk of keys for each sync, and had not ended after 40 s.

## What is left
A replica whose disk or link carries less than the shard writes cannot catch up until the load falls. Only slowing the shard to its rate could help, and that would let one sick disk hold up every request for good.

Raft's own window is 64 messages for each sync. In the same test the replica becomes a member, and then falls behind again and fetches another snapshot. A window in bytes would end that, and has not been tried.

## Test
`a_snapshot_that_is_slower_than_the_writes_is_not_begun_again`, in `protocols/troubled_disks.rs`, was expected to fail. The test after it shows what is left, and is expected to fail.

## Cost
A replica that is catching up may hold 16 MiB of unsynced log. No format changes.
