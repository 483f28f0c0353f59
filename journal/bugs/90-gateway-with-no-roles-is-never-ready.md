# 90. A gateway whose program has no roles says that it is not ready

## How it showed
`becalm sim` failed at every seed for a program with no roles: "replicas converge: node 0 is not ready". That had been taken for a fault of the simulator.

## Cause
A gateway that has had a request, and then hears from no replica for 2 s, takes itself for cut off and fails its health check. With no roles there is no replica to hear from, so a balancer would have dropped every gateway for good.

## Fix
A gateway with no shards is never cut off (`node/src/isolation.rs`).

## Test
`a_program_with_no_roles`, in `sim-tests/tests/examples.rs`, simulates such a program. Before the fix, `becalm sim` failed each seed that it tried of a program like it.

## Cost
None.
