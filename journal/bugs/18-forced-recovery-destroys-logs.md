# 18. Forced recovery destroyed logs that were never lost

## How it showed
In two scripted schedules with two Raft groups, an acknowledged increment was gone after a forced recovery, although a disk that was never lost had it. In one, the replica
to which a group was delegated was admitted in the ordinary way just before it heard of the founding. In the other, the delegate lost its disk just after the command.

## Cause
A replica dropped its Raft logs as soon as it began a new incarnation, trusting that some other replica would give it the state.

## Fix
A new incarnation keeps each former log until the batch that makes the new group's snapshot durable on its own disk (`Saved::former`). Raft never runs on that log, but restarts,
checkpoints and further incarnations keep it, heartbeats report its end, and a founder or a delegate goes back to it. This holds for every new incarnation, and not only after a founding.
Besides, a replica that a founder has asked to stop is not admitted in any other way ([19](19-forced-recovery-of-five.md)).

`becalm force-recover` no longer repeats its command if a replica that had data when it began has none now: the operator has not accepted that loss.

One limit stays as [the manual](../../docs/operations/recovery.md#when-two-replicas-are-lost) has it. A snapshot overwrites keys in place, so a group that is founded from a replica which
was in the middle of fetching one has keys of two moments. They differ only by entries that the lost disks alone had.

## Test
In `node/tests/protocols/forced_recovery.rs`: `a_founding_loses_nothing_whichever_disk_is_lost_at_whatever_packet` and
`a_former_log_outlasts_restarts_checkpoints_and_further_incarnations` fail without the fix. The first of the two schedules is there too, but the fix of
[4](04-rolled-back-replica-never-asks.md) had already moved its timing, so that it passed before this one.

## Cost
By reasoning: a replica holds its former log in memory, and writes its unapplied entries in each checkpoint, for as long as a snapshot takes. A new record in the log: format 13.

## Review
Someone who had not written the fix read it, and ran 9,100 random schedules on the scripted cluster. They had three or five replicas and up to three groups, and mixed repeated commands with crashes, unsynced logs, lost and stale
anchors, cut links, late packets and the loss of a minority's disks. None lost an acknowledged write, left replicas different, or left a shard waiting. With former logs dropped, 5 of 400 failed, so the schedules can see this bug.
They never lost a majority's disks, so they did not reach keys of two moments.
