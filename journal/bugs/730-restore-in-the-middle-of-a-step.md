# 730. The steps of a restore failed if a workflow was in the middle of a step at the cut

## How it showed
With a backup that was taken under load, `reconcile abandon` gave up after 20 s, and the drill's export never ended.

## Cause
A pending seal, take or read waits at a held shard, and cannot be ended. The first test's provider was so slow that every workflow was at its call.

## Fix
`abandon` leaves those. They go on after the resume, and are halted at their calls, so the manual then repeats its first three steps, and the drill resumes its copy.

## Test
The tests in `cli/tests/examples/restoring.rs`, where half of the shoppers now have a provider that answers at once. Two failed before the fix.

## Cost
A second quiet time, for the few keys of such workflows.
