# 1215. One slow clock stretched every deadline of its group

## How it showed
By independent testing of the core, in `core/one_slow_clock_stretches_deadlines`. With the leader's clock at 0.6 times the rate, waits of 40 s ended 33 s late.
An earlier tester had seen sure time run up to 0.6% slow with no fault, which is minutes in a day's wait.

## Cause
Each step of sure time was the lesser of the replica's own advance and one peer's. So the count never outran a slow clock, and each late packet lost time for good.
The calendar's seconds also went by the leader's clock alone.

## Fix
Each clock has a tally, and [the count is the second highest](../sure-time.md). The reminders of deadlines [go by that count](../shares.md).

## Test
`a_wait_ends_within_seconds_of_its_deadline_whichever_clock_is_slow`, in `protocols/slow_clocks.rs`, failed before.
So did `an_hour_loses_no_time_to_varying_delays_or_to_one_slow_clock`: with delays of up to 100 ms and three right clocks, it lost 189 s.

## Cost
A few more comparisons for each packet from a peer. If one replica is down and one of the other two clocks is slow, waits are still long: nothing tells that from the other clock being fast.
