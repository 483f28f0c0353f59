# 40. A payment that was seconds old was not retried

## How it showed
After a power cut, one Checkout replica was slow to come back. A payment's first answer was lost, the follower crashed, and the slow replica started. Every clock was right and the shard had a majority,
but the call was "no longer retried". The shopper had been charged, and got 504.

## Cause
A call's start is logged on each clock of which the leader has a reading, and a retry needs two of those. Readings were kept only in memory, so after the restart there was none for the replica that was away.

## Fix
A replica saves its last reading of each peer's clock with its own: each second while there are workflows, otherwise each minute, and at once when a peer has a new incarnation or its clock has gone back.
A saved reading never counts as reachable or fresh, so it can only be a call's start, where its age merely overstates the call's. Until a peer is heard directly, the later of what was saved and what another passes on is kept.

A replica that has been away for longer than `retry for` still gives a start that is too old, until two other clocks have corrected it.

## Test
In `protocols/retries.rs`, two tests failed before: one with a restart, and one with a quiet time before it. A third guards against a saved reading's shadowing a later one.

## Cost
A replica of a coordinated role syncs once a minute when it is idle, and its identity record is some 20 bytes longer for each peer. The format changes.

## Review
An independent review read the change for a saved reading that could pass for a fresh one, or understate a call's age, and found none. Nothing was run but the tests above.
