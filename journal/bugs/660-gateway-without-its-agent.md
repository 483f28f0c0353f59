# 660. A gateway whose agent stopped during a recut refused every request, and passed its health check

## How it showed
On three machines, one agent was paused just as a split was committed. That machine's gateway answered 503 to each of three probes in 15 s, while its `/healthz` gave 200. It served again when the agent woke.

## Cause
A node heard of a new map only from its own machine's agent. So the gateway knew only the retired shard.

## Fix
The agents of the first three machines give the map to each gateway and hub that lacks it a quarter of a second later (`agent/src/relaying.rs`). It goes in pieces, since a large map is longer than a request may be.
To fail `/healthz` on hearing of a later map was rejected: most maps change no shard, so it would take sound gateways away from their clients.

## What is left
A replica, and so a front, still takes a map only from its machine's file, since it must not restart on an older one than it has acted on. Until its agent is back, its workflows and its clients cannot reach the heirs.
This follows from the code, and was not run.

## Test
`a_gateway_finds_the_heirs_although_its_machines_agent_is_paused`, in `cli/tests/faults/machines.rs`. It failed before the fix.

## Cost
Three requests to each gateway's admin port, whenever a node is added, moved or retired.
