# 172. `status --ready` passed although an idle replica could not write

## How it showed
By reading, and then in a scripted schedule. A replica's disk hung while its shard had no writes, as when clients are kept away for an upgrade. It answered the [roll call](86-ready-with-a-cut-link-or-a-stuck-checkpoint.md) all the same.
Had another replica been stopped, the shard would have acknowledged nothing.

## Cause
A disk is judged by its syncs, and an idle replica makes none.

## Fix
The roll call begins with an empty record in each replica's log, and its questions wait for that sync (`storage_node/status.rs`). A disk that fails it is reported as failed, and one that hangs as unheard and lagging.

## Test
`a_roll_call_is_not_answered_until_an_idle_disk_has_synced`, in `node/tests/protocols/status.rs`, failed before the fix.

## Cost
By reasoning: one sync at each replica for each roll call. No format changes.

## Review
Someone who had not written the fix hung the disk of each of nine scripted replicas in turn, just after a roll call that it had passed. It failed the next one each time.
