# 2742. Leaders swapped when every disk was slow

## How it showed
In an independent test all of a shard's disks were slow for the same second. Leaders stepped down five to nine times, and one replica was sometimes left with every group.

## Cause
A leader compared its own present with what a peer's heartbeat had said up to half a second before. The first disk to count as slow gave way at once, and later the first to recover got every group.

## Fix
Each packet's header says whether its sender's disk is a quarter of the way to slow. Raft's responses to heartbeats wait for no sync, so that is at most a tick old. Such a peer is no better than a slow leader.
A leader whose own syncs have been prompt for half a second waits the usual second for a fitter peer, in which time it mostly recovers too.

To wait half a second in every case would keep groups longer on a disk that alone is slow. To return groups between two slow replicas was left out, since a stuck checkpoint counts as slow too.

## Test
`no_group_moves_as_every_disk_becomes_slow_or_as_they_recover`, in `protocols/troubled_disks.rs`, failed without the fix.

## Cost
A byte in each header. Disks that become slow over about 0.3 s apart still move groups, and these return only once the disks are prompt.
