# 173. A late heartbeat could shut a surviving disk out of a forced recovery

## How it showed
By reading, and then in a scripted schedule. A founding delegated a group to a replica, but its heartbeats were delayed until a second founding had counted on the same data. The replica then took up the first invitation.
From there on it waited as [data of another history](20-old-volume-after-forced-recovery.md). The shard could go on only if an operator took that data away, although it might be the only copy of some writes.
It needs a packet that is overtaken by many others, which is allowed for, though no single connection does it.

## Cause
A replica believes a heartbeat that echoes its offer. One that was waiting already kept its offer when it [stopped for a founding](19-forced-recovery-of-five.md), so earlier heartbeats still echoed it.

## Fix
Every replica that obeys a request to stop draws a new offer, once for each request (`incarnation/founding.rs`). One that was running always did.

## Test
`a_late_invitation_does_not_take_a_replica_that_has_stopped_into_an_earlier_history`, in `node/tests/protocols/forced_recovery.rs`, failed before the fix.

## Cost
By reasoning: none. The new offer travels with the answer to the request. No format changes.

## Review
Someone who had not written the fix ran 600 random schedules on shards of three and five, with cuts, restarts, lost anchors, repeated old packets and 2,304 foundings. Half ended by losing a minority of the disks.
No acknowledged increment was lost or doubled, and no replica was shut out. It was not checked that those schedules fail without the fix.
