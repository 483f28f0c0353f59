# 2509. `scale` waits for ever at a failed disk

## Who found it
An independent test: `scaling/scale_waits_for_ever_at_a_failed_disk`.

## How it showed
The replica had started blank elsewhere, but the old process ran on. `scale` kept saying "has yet to finish an earlier step".

## Cause
A node that had no place any more was expected to hear of that, and to end itself. One whose disk has failed hears nothing, and keeps its folder's lock.

## The fix
The agent kills each node that has had no place on its machine for 20 s, whether it was retired or placed elsewhere. It does not wait for the process, which may hang in the kernel. A leaving machine that has no node left, and fails to delete its data, holds up nothing, and is named.

## The test
`a_node_that_never_hears_of_its_removal_is_killed_and_a_wait_for_the_cluster_follows_the_map`, and `a_change_ends_although_a_machine_that_leaves_cannot_delete_its_data`.
