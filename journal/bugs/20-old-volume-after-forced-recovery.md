# 20. A volume from before a forced recovery erased adds that were acknowledged after it

## How it showed
A cart shard was recovered from a replica that had missed a seal, so the cart was open again, and took an add. A replica was then started on its old volume. It caught up
as any replica does, its old seal spread by anti-entropy, and the add was gone on all three. A backup without an anchor did the same.

## Cause
A new incarnation keeps its lattices, which is right for as long as all that they hold is in the shard's past. A founding breaks that, and nothing recorded that there had been one.

## Fix
Each founding is logged, with a digest of the data that each replica had stopped with, and heartbeats carry it (`incarnation/history.rs`). A replica is admitted only if its data is
blank, or of the same founding, or exactly what was present at it. A shard is founded only from data of one history. Anything else waits with its keys and logs as they were, and
`status` lists it with what to do. It is never set aside, because it may be the real data.

A digest is used and not a position, since a rollback uses positions again. A reading on paper found that data which was present, but whose place a blank disk then took,
would have been let in later. So the digest counts only while the founder still keeps that place vacant.

An old volume that starts with its anchor while no node that knows better answers is a rollback like any other, and [the same assumption](04-rolled-back-replica-never-asks.md)
covers it. It serves until one does. A caller that has heard of no later incarnation may meanwhile take its seal, but it names its supplier when it writes that back, and the others refuse it.

## Test
The first five tests in `node/tests/protocols/history.rs`; four of them fail without the fix. `what_the_sole_survivor_missed_is_forgotten_by_every_replica` used to expect an old disk to
rejoin, and now expects it to wait. The simulator's operator takes such data away, but only where a fault had put old data. The reproduction on real processes no longer shows the bug.

## Cost
Every backup from before a forced recovery now needs an operator, who starts the node blank, even if it would have been harmless. A heartbeat has up to 70 bytes more. Format 13.

## Review
Someone who had not written the fix looked for a healthy replica that is taken for another history. None was in the random schedules of [18](18-forced-recovery-destroys-logs.md#review), which restore no backups.

They did find that at first a seal was written back with no supplier named. A new gateway wrote an old volume's seal back to the other replicas, and an acknowledged add was gone
(`a_caller_does_not_spread_the_seal_of_an_old_volume`). It now passes. A seal that is written back carries the incarnations, which is some tens of bytes on a rare path.
A third person read the code of that write-back, and of the new round when its supplier has ended, and found no flaw. They wrote no test of it.
