# 1720. A snapshot never ended on a disk whose syncs were slow

## How it showed
The review of known faults listed it, as K82, from the cost of [bug 45](45-slow-snapshot-exhausts-the-leader.md). With syncs of 3 s and 3 MB of writes a second, a new replica's copy began again and again.

## Cause
Each fetch waited for the last chunk's sync, and a chunk has at most 4 MiB of writes. So the copy was limited by the time of a sync, and not by what the disk could write.

## Fix
Once a chunk has had no room for new keys, that transfer's fetches go without waiting, unless over 16 MiB are unsynced or a checkpoint is behind. A fetch promises nothing. A transfer is not stored, and its chunks are logged in order, so a power cut leaves a prefix of them, as before.

The first attempt hurried only while the copy was behind. It never began again, but gained one chunk of keys for each sync, and had not ended after 40 s.

## What is left
A replica whose disk or link carries less than the shard writes cannot catch up until the load falls. Only slowing the shard to its rate could help, and that would let one sick disk hold up every request for good.

## Falling behind again
In the same test the replica became a member, and then fell behind and fetched another snapshot. The guess was that Raft's window of 64 messages was too small, and that one in bytes would end it.
That was tried alone, and the test still failed. A trace showed the opposite cause: a follower that is behind is sent a whole window at once, which was 16 MiB, and only 62 of its 64 messages arrived. The outbox holds 16 MiB for one node, and a real link's queue 8 MiB.
The follower's rejection waited for a sync, and by then the leader had trimmed the entries.

Now a message has a quarter of `chunk_bytes`, so a window is 4 MiB. At each tick, a follower that is heard and that only the window holds back gets 16 more messages, until 24 MiB are in flight for the shard (`consensus/window.rs`).
Neither stored bytes nor messages change. The smaller window was not tried without the extension, and nothing was measured on real processes.

The extension carries 10 MiB a second for a group, and 24 MiB for each acknowledgement. Beyond that, a follower with such slow syncs still falls behind. A window of entries that are each over 128 KiB can still overflow a link's queue.

## Test
`a_snapshot_that_is_slower_than_the_writes_is_not_begun_again`, in `protocols/troubled_disks.rs`, was expected to fail. So was `a_member_whose_syncs_take_seconds_keeps_up_with_the_writes`. Both now pass.

## Cost
A replica that is catching up may hold 16 MiB of unsynced log, and a member with slow syncs 24 MiB. No format changes.
