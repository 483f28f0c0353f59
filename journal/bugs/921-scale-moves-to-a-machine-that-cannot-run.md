# 921. `scale` moves a replica to a machine that cannot run it

## How it showed
In [a trial of the manual](../first-weeks.md), three new machines were given the binaries from before the last upgrade. Their nodes exited at each start, since `serve` named a version that they lacked.
`scale` counted their gateways as started, split a shard, and moved one replica. It then waited, and said only `card-7 has a peer that lags`.
`status` listed the four nodes as down, and their logs gave the cause. With the right binaries in place the change finished, and the data was there.

## Cause
A step that starts a gateway or moves a replica counts as done although the node does not run.

## Fix
None yet. A move could wait until a node of the new machine has been ready, or its agent could try the binaries on the cluster file first. We did not try a plan that also removes the old gateways.
