# 921. `scale` moves a replica to a machine that cannot run it

## How it showed
In [a trial of the manual](../first-weeks.md), three new machines were given the binaries from before the last upgrade. Their nodes exited at each start, since `serve` named a version that they lacked.
`scale` counted their gateways as started, split a shard, and moved one replica. It then waited, and said only `card-7 has a peer that lags`.
`status` listed the four nodes as down, and their logs gave the cause. With the right binaries in place the change finished, and the data was there.

## Cause
A step that starts a gateway or moves a replica counts as done although the node does not run.

## Fix
Before a node is placed, its machine's agent runs the node's own binary with `--check`, and the planner compares the result with what the running nodes have. [Placing nodes](../placing.md) has the rule.
`scale` refuses such a machine at once, with the binary's own complaint. A new gateway that does not run is not counted as a step that is done, and no replica moves to its machine.
The old gateways were safe already: none is stopped until all that stay are ready.

It costs a process for each node that is placed. An agent needs binaries of its own release, which have `--check`.

## Tests
`no_node_is_placed_on_a_machine_whose_binaries_or_certificates_would_not_start_it` runs on real processes. The agents' simulation asserts that every node fits the machine on which it is placed.
