# 1641. A spare brought back a revoked token

It was found by independent testing of the operator's tools.

## How it showed
A route's secret was changed by a rolling restart. A machine died, and a spare was called up with its old files. Its gateway took the revoked token, and refused the valid one.

## Cause
Before a node was placed, its build was compared with those that run, but none of its settings. Moves and heirs had the same gap.

## Fix
A node reports a digest of each setting, keyed by `peer_key`, and so does `--check`. A node is placed only if some running node has the same; for a gateway, some gateway. Tokens' keys count as they were last read.

## Test
`a_spare_with_another_secret_than_the_nodes_is_not_called_up`.

## Cost
A stale spare replaces nobody until it has the new files, and the planner's log names the setting. A setting cannot have a value of its own on a new machine.

**Still open,** as independent testing of this fix found: a node with no public port gives no digest of a key set. If the only gateway dies, a spare has nothing to be compared with. No fix was tried.
