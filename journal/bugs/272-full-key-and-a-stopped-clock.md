# 272. Adds to a cart that had just filled got 504 while a replica's clock was stopped

## How it showed
The check of the promises found it, in `clocks-leaders` with seed 43000. A cart reached its limit while one Cart replica's clock was stopped. For 4.1 s, until the clock was mended, 36 adds to it got 504 and not 413. Nothing was lost, and no answer was untrue.

## Cause
`full` needs the word of every replica that was asked, as in [bug 37](37-full-key-gets-504.md), and this replica was neither answering merges nor left out. That took two faults, each a wait that only its own clock could end.

- A busy node holds its log's batches until the sync interval has passed. If its clock stopped while it was busy, that never happened, and it synced only when 64 KiB had built up.
- A replica whose log hangs falls silent, so that it is left out. But it timed the hang by its own clock, and so went on answering reads.

## Fix
A batch is held for at most four iterations of the loop, whatever the clock says (`server/src/sync_interval.rs`). So a replica whose clock has stopped goes on syncing, and says `full` itself.
A log also counts as hanging once any two of the shard's clocks agree that a sync has taken too long (`Stopwatch`, in `node/src/clocks.rs`). That covers a disk which really hangs while the clock is stopped.
The ceiling on a group's log in memory was applied only at ticks, so a follower whose clock had stopped kept every entry. A review on paper found that, and the ceiling now applies in each iteration.

## Test
`a_busy_node_goes_on_syncing_when_its_clock_stops_or_crawls`, in `sync_interval.rs`, shows the first fault. `a_gateway_is_told_full_while_a_replicas_clock_is_stopped`, in `protocols/limits.rs`, shows the second, and was expected to fail.
`a_follower_whose_clock_has_stopped_does_not_keep_all_of_its_log`, in `protocols/snapshots.rs`, shows the last.

On real processes, with `batch_ms = 5` and a load of views, a replica's clock was stopped just before a cart filled. In four trials of four its anchor stood still and the adds got 504. With the fix it synced, and they got 413, in all four. `clocks-leaders` with seed 43000 then held.

## Cost
A node that runs more than four iterations within one interval syncs sooner than it did. A tester counted about as many syncs as before with `batch_ms` at 1 and 3, and 135 a second against 99 at 20, in one run each. No format changes.
A replica that works through a backlog of old packets may take their clocks' readings for a long wait. It then holds back its answers until that one sync has ended.

## Limits
If a peer is away as well, no two clocks agree, and a replica whose clock has stopped does not notice that its disk hangs. A replica that must fetch a snapshot, or catch up, still waits until its clock runs.
And a tester of the fix found that one whose disk is slow as well, and not hung, does not notice that. Adds to a full cart then still got 504 at times, until the fixes of [280](280-returning-replica-admits-facts.md) and [294](294-slow-replica-admits-facts.md).
