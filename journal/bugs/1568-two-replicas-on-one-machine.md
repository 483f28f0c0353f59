# 1568. A replacement can put two replicas of a shard on one machine

It was found by reading the planner, and reproduced on its maps alone.

## How it showed
One replica is on its way to a new machine when the machine of another is given up. The blank replica is placed on that same new machine.
The move is called off, but its source may have said `Moved` already. The shard then has two replicas on one machine, and no later step parts them.

## Cause
`may_take` looked only at where the shard's replicas were.

## Fix
The machine must suit the shard whether or not its open move succeeds. That move is called off as soon as the replacement is due, so that it cannot stand in the way for ever.

## Test
`no_replica_starts_blank_where_a_peer_may_just_have_arrived` failed before, with a shard in two zones. The agents' simulation asserts the same, but did not meet the case in 2,000 seeds.
