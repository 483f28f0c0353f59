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
The tests in `half_snapshots.rs` now run on a blank disk too, since only that still leaves a part of the store without its journals.
So does `so_it_does_if_half_a_snapshot_has_lost_the_workflow`, which fails if a repeat is not marked as readmitted. With a log it passed even so.
No disk can now leave an answer beside a journal that ends at a call, since the two are in one partition. The test for that was renamed for what it still shows.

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

## A copy that begins again
A member with no log may have to begin its copy again, as after a restart. Until the second copy had passed the first, the counters beyond it were of an earlier moment than the deduplication records, so a founder dropped their holds.
Those units stayed held, and were not listed. That was known from reading the first fix, and had a test that was expected to fail.

Now **whatever a group is founded from is of one moment**. The first copy, with its deduplication records, is the member's own state, as a log would be. The second is written with undo records until it has come as far.
The chunk that *overtakes* brings the whole table of deduplication records, and from then on the second copy is the one that is kept. So no partition that was whole is ever given up.

Three other ways were rejected on paper. To release the holds when the copy begins again would let units be sold twice, since most takes are committed. To discard the first copy would delete what may be the only one.
To keep each copy's records for its own range of keys fails because a watermark, a hold on several counters and the list of stored holds all span ranges.

The format changes. A founder forgets what an unfinished second copy had that is newer, as a founder with a log forgets its half snapshot, and the second copy needs space for undo records meanwhile. That cost is reasoned, and not measured.
Another developer attacked the rule on paper, and found no flaw.

`a_founder_with_no_log_has_the_holds_of_a_copy_that_it_had_begun_again` and `a_copy_that_begins_again_takes_the_place_of_the_first_once_it_has_come_as_far` both fail without the fix.

## Random schedules with forced recovery
`protocols/random_snapshots.rs` interrupts snapshots with restarts, cuts, elections, hung disks, backups and blank disks, and then forces a recovery, two to four times in each schedule. It checks that no increment, take or fold counts twice,
that no unit stays held unlisted, that every workflow ends, and that the replicas agree. Without the fix, 14 of 144 schedules on the counters' shard failed. With it, none of 2,928 did, nor any of 3,000 on the workflows' shard.
They have three replicas and no external calls.

## On real processes
Quillmart ran with three replicas of each role, 200 items with 200 restocks each, and an open payment that held one unit of each item. A packet filter cut one stock replica off after 4 MB of its snapshot, and the payments then went through.
The other two replicas were wiped, `force-recover` was run, and every restock was sent again. The listed takes were then cancelled, and a checkout for one more unit than was left showed whether any was still held.

| The survivor | Counters kept | Takes listed | Items held, and not listed |
| --- | --- | --- | --- |
| A backup with 50 restocks of each item | 200, as in the backup | 0 | 0 |
| A blank disk | 138 | 138 | 0 |
| The same, restarted after the payments and cut off after 1.2 MB more, **before the fix** | 138 | 0 | **102**, with `status` healthy |
| That case with the fix | 138 | 138 | 0 |
| That case with three groups | 136 | 82 | 0 |
| A blank disk whose second copy, of 4 MB, overtook a first of 2 MB | 138, with their sales | 0 | 0 |

No restock counted twice, and with the fix the new peers gave the same counts once the founder was killed. As after any forced recovery, the sales that the survivor lacked were forgotten. The script was not kept.
In two earlier runs, 64 `cancel` commands at once used up one another's challenges, and about half failed with a misleading message about `admin_key`. The runs above name all the takes in one command.
