# 807. The plan counted four hops too many for a merge into a workflow's own sealed key

## How it showed
`erasing.calm` had been left out of the simulator's count of hops. Once it was back, the `sealed` arm of `enter` took 16 hops where the plan said 20.

## Cause
One replica that has the key sealed ends a check for room, and a reservation. If the key is the workflow's own, its leader is such a replica. No other program had that path.

## Fix
The plan counts no hop for those two.

## Test
`erasing`, in `sim-tests/tests/latency.rs`.

## Cost
None. Only the figure in `becalm explain` was wrong.
