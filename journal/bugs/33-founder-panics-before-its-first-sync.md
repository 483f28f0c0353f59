# 33. A founder panicked if it stepped down before its first sync

## How it showed
In a scripted schedule, a burst of late heartbeats made a founder take its own clock for slow, so it stepped down at once. Its first sync took a second, and raft-rs panicked.

## Cause
raft-rs asserts that a new leader's log is durable. That holds for any member that needs votes, since its requests wait for the sync. An only voter needs none, and won
the next election with the entry of its last term still unsynced.

## Fix
The rule that kept a member from standing on an unsynced snapshot now also keeps an only voter from standing on unsynced entries (`Group::must_sync_before_standing`).

## Test
`a_founder_that_steps_down_before_its_first_sync_does_not_panic`, in `node/tests/protocols/forced_recovery.rs`.

## Cost
None. A group with one voter serves nothing.

## Review
Read by someone who had not written it. No node panicked in the random schedules of [18](18-forced-recovery-destroys-logs.md#review), which hang founders' logs and deliver heartbeats late.
