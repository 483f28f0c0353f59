# 259. A shard that is slow, and not dead, takes the room of all other workflows

## How it showed
A tester of the fix of [174](174-dead-shard-takes-the-room-of-others.md) found it, on real processes. With 16 MiB and 500 orders a second, every sync of one shard of stock took 1 s.
Of the orders that needed only the other shard, 33%, 21% and 31% got 503 or 504 in three runs. None did with syncs of 0.6 s, or with 256 MiB. No answer was wrong.

## Cause
Each workflow for the slow shard stays in memory for about 3 s, so the group fills, and then refuses all alike. Steps are cut short only for a shard that has answered nobody for 3 s.

## What could be done
No fix has been tried. To cut short the steps of a shard that answers would say `unavailable` untruly, as in [265](265-slow-shard-stays-dead.md). Admission would have to know which shards a workflow will need, which it learns only as it runs.

## Test
`workflows_that_keep_coming_for_a_slow_shard_leave_room_for_others`, in `protocols/owing.rs`, is expected to fail.
