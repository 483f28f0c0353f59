# 174. Workflows that keep coming for a dead shard take the room of all others

## How it showed
One of two shards of Stock was down for six minutes, while 500 carts a second were checked out on nodes of 16 MiB. About half of the carts did not need that shard, but only 125 a second were paid for.
The Checkout leader said that it was full. The same happened with one of two shards of Cart down. Memory stayed level, no answer was checked, and the full rate came back with the shard.

## Cause
A workflow stayed in memory for the 3 s in which its step may still succeed, and only [then](35-dead-shard-stops-all-checkouts.md) ended or was suspended. Each waited that long however long the shard had been silent.
So a group was full once the workflows that need a dead shard came faster than a third of its room a second, and it then refused a share of all workflows alike.
With 16 MiB it has room for about 830. By reasoning, a node of 1 GiB is full at about 17,000 a second.

## Fix
While memory is short, a workflow does not wait its own 3 s for a shard that has been tried throughout the last 3 s, and has answered nobody (`Workflow::awaits_a_dead_shard`).
A step that may give up does so 0.1 s after its workflow's last progress, and a workflow that owes that shard something may be suspended at once.
So `unavailable` still follows only a real failure to reach the shard. New steps and settlements go on trying it, and one answer ends all this, as does a second in which nobody has tried.

## Test
`workflows_that_keep_coming_for_a_dead_shard_leave_room_for_others`, in `node/tests/protocols/owing.rs`, failed before: 45 of 100 workflows that do not need the shard were refused. Now none is.
The tests of 35 ask only after the traffic for the dead shard has stopped. The run on real processes has not been repeated.

## Cost
While memory is short, a request can be told `unavailable` that would have succeeded had it waited 3 s for the shard to come back. Such a workflow still takes its room for about 0.3 s, and for the full time in an outage's first 3 s.
These are reasoned, and not measured.

## Review
Someone who had not written the fix ran a cramped group against a shard whose disks synced every 0.3 to 1.4 s. At 0.3 and 0.6 s the fix changed nothing. At 0.9 and 1.4 s, and just after an outage,
up to 7 requests in a run of 300 or more were told `unavailable` before their own 3 s were over, which is a cost of the fix. The shard seemed to have answered nobody for 3 s, but that was not confirmed.
A later review found that a slow shard could go on being taken for dead, which is [265](265-slow-shard-stays-dead.md).
