# 154. A first wave of expensive keys holds up other workflows

**This is still open.** No answer is wrong.

## How it showed
While 1,000 full carts were checked out for the first time in 10 s, honest checkouts had [a p99 of up to 1.2 s](../flow-control.md#expensive-keys). That was listed as a limit, but a greedy client is promised to hold up few others.

## Cause
A leader makes expensive keys take turns when it admits their workflows, and it learns that a key is expensive only from a workflow that has run.

## What was tried
No fix has been tried. A checkout's cost is first known at its seal. Giving up there would be a final answer, which honest large carts would get too. The workflow would have to wait for its turn after the seal, with its cart frozen.

## Test
`so_do_keys_whose_first_workflows_are_expensive`, in `node/tests/protocols/flow_control.rs`, is expected to fail. Its workflows are dear because their events are large. A fix must also cover those that are dear because of what they read.
