# 66. A gateway that can serve says for 15 s that it cannot

## How it showed
A gateway was started while a shard of stock was down. It acknowledged adds at once, but `/healthz` and `/ready` gave 503 for 15 s, so a balancer sent it nothing.

## Cause
A new gateway waited for 15 s to hear from every shard. One that is already running stays ready as long as it reaches any replica, so the wait protected nobody.

## Fix
It waits for half a second, which lets it hear from the shards that are up, and is then ready if it has reached any.

## Test
`a_new_gateway_is_ready_within_a_second_although_a_shard_is_down` failed before the fix. It replaces a test that asserted the 15 s. In the reproduction `/healthz` is 200 half a second after the first add.

## Cost
Reasoned: in a cluster so large that reaching every shard takes over half a second, a gateway is ready before it has. Its first requests for the others then wait for a connection.

## Review
An independent review read the change and found no flaw. It tried no new attack.
