# 2390. A stall of every disk of a shard can move its leader

**This is open.** It costs a handover or two, and no answer.

## How it showed
`a_stall_of_a_disk_that_all_replicas_share_moves_no_leader` failed with epochs [forced on](../testers-epochs.md). That only moved the stall by 50 ms. Without epochs it fails too, at four of ten other starts.

## Cause
Heartbeats wait for the log's sync, so those of a stall all arrive as it ends, and count as fresh. If the disks came to count as slow after the last of them was made, each still says `Fit`.
The leader knows that its own disk is slow, and gives way at once. Its successor may do the same before the next heartbeat comes.

## What a fix would need
[A patch](../patches/heartbeat-when-slow.patch) sends a heartbeat as soon as the disk counts as slow. With it the test passes at all 50 starts, and so do the rest of `failover.rs`.
It adds a packet to every simulated run with a slow disk, and so may move pinned seeds. The simulator's tests have not been run with it, which is why it is not merged.

## Test
`a_shared_stall_moves_no_leader_wherever_it_falls_between_heartbeats`, in `protocols/failover.rs`, is expected to fail.
