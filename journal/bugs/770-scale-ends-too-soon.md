# 770. `becalm scale` ended before its last step had

## How it showed
After `--cancel`, it showed the new shape while the heirs had yet to start. And after a shrink, a checkout was lost when the machines that had left were turned off at once, as the manual allows.

## Cause
The command looked only at the map. That has a recut from its commit, and drops a gateway before the gateway has drained.

## Fix
An agent reports its machine as tidy only when its old data has gone and its retired nodes have stopped. The command ends when every agent that answers says so.

## Test
`a_change_that_is_cancelled_after_a_commit_…` in `cli/tests/faults/scaling.rs`, and `machines_with_cores_and_hubs_…` in `machines.rs`.

## Cost
The command ends a second or two later.
