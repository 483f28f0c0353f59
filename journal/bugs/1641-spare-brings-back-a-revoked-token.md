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

## The only gateway
Independent testing of this fix found that a node with no public port gave no digest of a key set. If the only gateway died, a spare had nothing to be compared with.

Every node needs that file to start, so now each reads it again every second, and reports its digest. A replica does nothing else with it, and may be placed with any keys. If no gateway answers, a new one must agree with every node that does.
If the keys were replaced on some machines only, the spare waits, and the planner's log names the setting and a node. If they were replaced only on the machine that died, nothing that is left knows of it, so the manual asks for every machine.

The tests are `replicas_tell_which_keys_a_gateway_must_have` and `with_no_gateway_left_a_spare_needs_the_keys_of_every_replica`.
