# 660. A gateway whose agent stopped during a recut refused every request, and passed its health check

## How it showed
On three machines, one agent was paused just as a split was committed. That machine's gateway answered 503 to each of three probes in 15 s, while its `/healthz` gave 200. It served again when the agent woke.

## Cause
A node heard of a new map only from its own machine's agent. So the gateway knew only the retired shard.

## Fix
Nodes give each other the map (`server/src/peers/maps.rs`). Each end of a link says how far its map has got, and one that is still behind after 100 ms asks the other. A link from a node that only the later map has is
kept for that alone, and opens once the map has come. A replica first saves the map in its data folder, since it must not restart on an older one than it has acted on.

The first fix had three agents give the map to every gateway and hub. That left out replicas, and so fronts and workflows, and is gone.
To fail `/healthz` on hearing of a later map was rejected: most maps change no shard, so it would take sound gateways away from their clients.

## Tests
`a_gateway_finds_the_heirs_although_its_machines_agent_is_paused` and `a_front_finds_the_heirs_although_…`, in `cli/tests/faults/machines.rs`.

## Cost
One short frame on each link for each version of the map.
