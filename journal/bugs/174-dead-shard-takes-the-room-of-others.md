# 174. Workflows that keep coming for a dead shard take the room of all others

**This is open.**

## How it showed
One of two shards of Stock was down for six minutes, while 500 carts a second were checked out on nodes of 16 MiB. About half of the carts did not need that shard, but only 125 a second were paid for.
The Checkout leader said that it was full. The same happened with one of two shards of Cart down. Memory stayed level, no answer was checked, and the full rate came back with the shard.

## Cause
A workflow stays in memory for the 3 s in which its step may still succeed, and only [then](35-dead-shard-stops-all-checkouts.md) ends or is suspended. Each waits that long however long the shard has been silent.
So a group is full once the workflows that need a dead shard come faster than a third of its room a second, and it then refuses a share of all workflows alike.
With 16 MiB it has room for about 830. By reasoning, a node of 1 GiB is full at about 17,000 a second.

## Fix
None has been tried. A step could give up at once if its shard has answered nobody for 3 s, or such workflows could be held to a part of the room.

## Test
`workflows_that_keep_coming_for_a_dead_shard_leave_room_for_others`, in `node/tests/protocols/owing.rs`, is expected to fail: 45 of 100 workflows that do not need the shard are refused.
The tests of 35 ask only after the traffic for the dead shard has stopped.
