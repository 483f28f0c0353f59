# 2390. A stall of every disk of a shard can move its leader

It cost a handover or two, and no answer.

## How it showed
`a_stall_of_a_disk_that_all_replicas_share_moves_no_leader` failed with epochs [forced on](../testers-epochs.md). That only moved the stall by 50 ms. Without epochs it fails too, at four of ten other starts.

## Cause
Heartbeats wait for the log's sync, so those of a stall all arrive as it ends, and count as fresh. If the disks came to count as slow after the last of them was made, each still says `Fit`.
The leader knows that its own disk is slow, and gives way at once. Its successor may do the same before the next heartbeat comes.

## Fix
A packet's header is written as it leaves, and says `last_resort` while the disk is slow. A heartbeat that comes with such a header now counts as `Slow` at best.

The first patch sent a heartbeat as soon as the disk counted as slow. That passed the test, but on real processes a shared stall of 0.8 s still moved two groups, probably since the new heartbeat waited for a later sync than the old ones.
A build with it also failed `a_leader_is_elected_and_stays_however_slow_every_sync_is`, which passes with this fix in its place.

## Test
`a_shared_stall_moves_no_leader_wherever_it_falls_between_heartbeats`, in `protocols/failover.rs`.
