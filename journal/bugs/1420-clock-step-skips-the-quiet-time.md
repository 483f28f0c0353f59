# 1420. A clock that was put right after a restore skipped the quiet time

## How it showed
By independent testing of restores, in `stress/clock_step_skips_the_quiet_time`. `reconcile calls` succeeded 4 s after the old cluster had stopped, with a quiet time of 60 s, and a cart was charged twice.

## Cause
The command compared the founder's wall clock at the founding with each node's wall clock now.

## Fix
Each replica counts the sure time since it first knew of its founding, less the 3.5 s that such a count can overstate, as `founded_for_seconds`. The command takes the longest count of each shard, and waits for the shortest of those.
Its own clock has no say any more, since that may be the wrong one.

## Test
`the_time_since_a_founding_is_not_overstated_when_the_founders_clock_leaps`, in `protocols/slow_clocks.rs`, failed before only because there was no such count. The script shows the whole.

## Cost
The count is not stored. If all of a shard's replicas restart, the command waits for the quiet time again.
