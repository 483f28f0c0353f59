# 1468. A pending take counted on a hold that its counter had forgotten

## Who found it
A reading of the journal, in which [the hold](../the-hold.md) admits it.

## How it showed
In a scripted test. A take had one part granted, and waited at a held shard for the other. The first shard was then recovered too. After `resume` the take was committed, and the first unit was still on sale.

## Cause
The leader remembered the grant, and no command looks for the parts of a take that has no outcome.

## Fix
When a counter's group says that it was recovered, each leader sends all of its pending takes again. A counter that remembers one grants it as before.
To make such a take an obstacle was rejected: a part that was never granted looks the same, and a restore has hundreds.

## Test
`a_pending_take_does_not_count_on_a_part_that_its_counter_has_forgotten`, which left one unit before the fix.

## Cost
Pending takes are sent once more after a recovery, and after a later election.
