# 44. A follower with a slow disk never trimmed its Raft log

## How it showed
One follower's syncs took over a second while requests went on. Its log in memory grew for as long as that lasted.

## Cause
A member whose disk seems to hang skips Raft's tick, and the log was trimmed at the end of that tick. Under steady load such a disk always seemed to hang.

## Fix
The log is trimmed at every tick, before the disk is looked at. Only applied entries go, and those are durable.

## Test
`a_follower_whose_syncs_take_over_a_second_trims_its_log`, in `node/tests/protocols/troubled_disks.rs`. Without the fix that follower has 1,801 entries and its peer 434.

## Cost
None.

## Review
An independent review read it for an entry that is trimmed while Raft or a checkpoint still needs it. It found none, since only applied entries go.
