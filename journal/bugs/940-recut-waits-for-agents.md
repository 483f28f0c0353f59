# 940. A shard's requests wait if most agents fail in the middle of its split or merge

**This is open.**

## How it showed
The manual first promised that no request waits for an agent (P119). The fix of [660](660-gateway-without-its-agent.md) made that true of any one agent, and the promise was then narrowed to fit. It has been restored.

## Cause
Sources that have voted wait for the verdict, which takes most agents, and meanwhile serve no workflow or counter. After a commit they serve nothing, and only an agent builds and starts a machine's heirs.
So if the agents of two of a shard's three machines fail just then, its keys get 503 until one is back. Nothing is lost or answered wrongly. The time at risk is about a second for each recut.

## What a fix would need
None has been tried. A source cannot reopen by itself, since the recut may have been committed. The replicas would have to decide the recut, and a retired source would have to build and start its own heirs.

## Test
`a_request_is_served_although_most_agents_fail_before_they_start_the_heirs`, in `protocols/recuts.rs`, is expected to fail. The test plays the agents, so a fix outside the node would need a test on real processes.
