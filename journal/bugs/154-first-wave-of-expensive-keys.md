# 154. A first wave of expensive keys holds up other workflows

**This is still open.** No answer is wrong.

## How it showed
While 1,000 full carts were checked out for the first time in 10 s, honest checkouts had [a p99 of up to 1.2 s](../flow-control.md#expensive-keys). That was listed as a limit, but a greedy client is promised to hold up few others.

## Cause
A leader makes expensive keys take turns when it admits their workflows, and it learns that a key is expensive only from a workflow that has run.

## What was tried
A workflow whose event had 32 KiB or more was made to take its turn, whatever its key. That passed the first test below. But a tester showed on real processes that 71 such workflows, which only waited at a threshold,
then kept every other large event out for 30 s: 33 of 72 got 504, on an idle shard. So it was undone.

No fix has been tried for large seals. A checkout's cost is first known at its seal. Giving up there would be a final answer, which honest large carts would get too. The workflow would have to wait for its turn after the seal, with its cart frozen.

## Test
`so_do_keys_whose_first_workflows_are_expensive`, in `node/tests/protocols/flow_control.rs`, is expected to fail. So is `so_do_keys_whose_first_workflows_seal_large_values`.
