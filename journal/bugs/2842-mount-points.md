# 2842. A data folder that is a mount point hides erased bytes, and stops a replica that moves onto it

## Who found it
An independent test of the fix of bug 2507: `kept_within_a_mount_point_hides_erased_bytes` and `move_onto_a_mount_point_leaves_the_replica_down`. Release 0.6.0 has the second.

## How it showed
`status` passed although a folder that was kept within a mount point had erased bytes. And a replica that was moved onto a mount point got its verdict, and never started.

## Cause
A node looked for kept folders only beside its own. A staged copy gets its name by a rename, which cannot replace a mount point. By reading, the deletion of a blank folder in its way would also have taken a kept one within it.

## The fix
A node also looks within each data folder of its machine, and the deletion spares what is kept. The destination of a move first removes the empty folder that is in its way. If it cannot, the move waits before anything is copied, `scale` names the folder, and the replica goes on where it is.

## The test
`what_an_agent_keeps_within_a_mount_point_is_found` in the disk's `overdue.rs`, and `what_is_kept_within_a_blank_folder_outlives_its_deletion_and_bars_a_move` in the agent. Neither mounts anything.

## Cost
Such a move still needs an operator. To stage within the mount point would take a promotion of many renames that survives a crash.

## Wrong guesses
Comparing devices misses a bind mount and a link. Removing the folder fails in just the cases in which the rename would.
