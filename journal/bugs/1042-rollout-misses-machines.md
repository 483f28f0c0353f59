# 1042. A rollout passed over spares, and over machines that its cluster file lacked

## How it showed
Independent testing of scaling and of the operator's commands found it. `upgrade` said that every node served an edit which protected a route. Then a spare took over, and gave that route's data to anybody
(`scaling/spare_serves_the_version_from_before_an_upgrade`). So did a gateway that `scale` had added, if `upgrade` was run from a copy of the cluster file with no map beside it (`operators/upgrade_without_the_map_leaves_new_gateways_open`).

## Cause
A rollout visited only the machines of the nodes that it knew. It asked the agents for the map only if it had one already.

## Fix
Each pass ends by running the script for every spare, and fails if that does. `becalm stop` succeeds in the folder of an agent that has started nothing, so the usual script works there.
`upgrade` and `rollback` compare their map with a node's, and take the later one from the agents, or refuse. So does a `status` that has no map, before it passes.

## Test
`an_upgrade_finds_the_map_and_gives_the_spare_its_binaries`, on real processes.

## Cost
A spare that is down stops an upgrade after its first pass. A rollback reaches every node first. Nothing checks that the script has really given a spare the binaries, but a stale one cannot break a [guard](../guards.md).
