# 19. Forced recovery of five replicas forgot writes that it went on acknowledging

## How it showed
Two of five stock replicas were catching up when a third lost its disk, so `status` asked for a forced recovery. The four that ran were voters, and went on acknowledging restocks.
With the founder cut off for two seconds, thousands of those were forgotten, and the command printed a refusal although it had founded the shard.

## Cause
The founder chose the logs by heartbeats, while a majority that did not include it could still commit. Its peers then dropped what they had added since.

## Fix
The command now only gives the founder an intent (`incarnation/founding.rs`). It asks its peers to stop, under a nonce, and founds the shard when each has echoed that, with the
ends of logs that can no longer grow. To stop is to end one's incarnation, which is logged. So there is no new state, no timeout that lifts it, and nothing to abort: a stopped
replica waits like any other, for a majority that is caught up or for a founding. A replica that obeys drops its own intent, so there cannot be two founders.

Each group goes on from the furthest log wherever that is, so the rule that a waiting founder must be needed for a majority has gone. The command follows a change of founder.

A reading on paper found that a late request could have stopped a shard that had recovered by itself, and that a blank replica could have been named once all had stopped. A replica
now obeys only while it sees no majority caught up, and one with data ranks above one without.

## Test
The tests named `a_founding_of_five_…` and `a_late_request_to_stop_…` in `node/tests/protocols/forced_recovery.rs`, and `operate/src/founding/tests.rs`.
The reproduction on real processes no longer shows the bug.

## Cost
By reasoning: a founding takes one round trip and one sync more. If the founder dies between the stop and the founding, groups that still worked stay stopped until the command is
run again. Two fields in a heartbeat: format 13.

## Review
Someone who had not written the fix looked, by reading, for crossing intents, a late request, and a peer that is admitted between its echo and the founding, and found no flaw.
The random schedules of [18](18-forced-recovery-destroys-logs.md#review) included shards of five that took writes during the command, and found none either.
A later reader found [173](173-late-invitation-shuts-a-replica-out.md), in which a peer is admitted after the founding by a heartbeat from before it, and [170](170-five-acknowledge-on-two-disks.md).
