# 2783. A move onto a mount point leaves the replica down

An independent test of the fixes found it, and **it is open.** Release 0.6.0 has it too.

**Seen.** The move got its verdict, the replica never started, and `scale` waited for ever.

**Cause.** `promote` renames the staged folder onto the mount point.

**Direction.** Refuse before the copy, or stage within the mount point.

**Test.** [`move_onto_a_mount…`](../../verify/bugs/agents/move_onto_a_mount_point_leaves_the_replica_down.py) is expected to fail.
