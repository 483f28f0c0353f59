# 210. A forced recovery from half a snapshot counted increments, takes and folds twice

## How it showed
The manual warned of it, and scripted schedules then showed it. A replica was fetching a snapshot when its peers were lost, and its shard was forced to recover.
Twelve increments that were sent again came to 17 units. A hold of one unit took two, and a fold was applied twice.

## Cause
Each chunk overwrote a run of the stored keys, and the resident state came only with the last. So a counter could be of one moment, and its receipts, or the deduplication records of its holds and folds, of another.
[An earlier fix](116-half-a-snapshot-strands-suspended-workflows.md) had mended what that did to suspended workflows, and nothing else.

## Fix
A member keeps its own state until the snapshot is whole (`consensus/undo.rs`). Before a chunk changes a key, the old value is saved in an *undo record*. Installing the snapshot makes them all void at once, and an entry of the member's own log deletes those of its keys.
When no transfer is under way, a sweep puts back those that count and deletes the rest, a chunk's worth at a time. The member neither leads nor gives a snapshot until then. So a founder goes on from exactly its own log.

A member with no log, as on a new disk, has nothing to go back to, and undoing everything would delete what may be the only copy of most of the group. It keeps each of the 16,384 partitions that it has fetched whole, and undoes only the one in which it stopped.
A key's value, receipts and stored holds are in one partition. Its chunks also bring the deduplication records, and a founder drops from those the holds on counters that it had yet to fetch.

Two other ways were rejected on paper. Chunks that end at a partition have no bound, and leave the resident state of the old moment. A second copy of all the keys would keep a disk that is over half full from ever catching up.

## Test
`protocols/undone_snapshots.rs` forces a recovery after each packet of a snapshot, from a replica that was cut off, restored from a backup, or blank, with and without restarts around it.
The tests of increments, of a hold, of a fold and of what the founder has all failed before the fix. Another abandons the snapshot for a new leader's log, and fails if entries leave the undo records in place.
Three of the tests in `half_snapshots.rs` now run on a blank disk too, since only that still leaves a part of the store without its journals. No forced recovery from half a snapshot was run on real processes.

## Cost
The format changes. A member with a log reads, writes and deletes an undo record for each key that differs, and needs the space for those meanwhile. It no longer writes the keys that are the same.
A member with no log does that for one partition at a time, and is sent the deduplication records and their changes as well. Under load, with small groups and an emptied disk, a stock replica
[was ready in 1.14 s, where it took 1.00 s](costs.md#catching-up-on-an-emptied-disk), and a checkout replica in about 3 s, as before. That includes the other fixes between the two commits. The costs to a member with a log are reasoned, and not measured.

A founder with a log now forgets the part that it had fetched, so it lacks all that its log lacks. It had acknowledged none of that. A group that it founds waits for the sweep.

## Review
Review found two flaws that needed no forced recovery. Each has a test in `undone_snapshots.rs` that failed before it was mended.
A member of five that was elected in the middle of its snapshot never ended the transfer, so it refused a snapshot to the follower that it needed, and the group stopped. A leader now drops its transfer.
A member with no log deleted a whole partition's undo records in one turn, so its memory grew with a counter's receipts or a group's suspended workflows. The sweep now does that a chunk's worth at a time.

That reviewer also ran 685 random schedules, 377 of them after those repairs, which interrupt snapshots with restarts, cuts, elections, backups and blank disks. Members with the same applied index always had the same state.
Those schedules had no forced recovery. The two repairs have only been read by someone else.

## What is still open
A member with no log may have to begin its copy again, as after a restart. Until the second copy has passed the first, the counters beyond it are of an earlier moment than the deduplication records, so a founder drops their holds.
Units that were held then stay held, and are not listed. They are never sold twice, and an increment makes up for them.
`a_founder_with_no_log_has_the_holds_of_a_copy_that_it_had_begun_again` is expected to fail.

Two fixes were worked through on paper, and no code was written for them. To release those holds when the copy begins again would let units be sold twice, since most takes are committed. To discard the first copy would delete what may be the only one.
A third might work: keeping each copy's records for its own range of keys.
