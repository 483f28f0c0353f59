# 2591. A gateway that was frozen with its clock gave workflows an old time

## How it showed
An independent test froze a gateway's machine for 150 s, as a hypervisor does. Ten of ten workflows kept a time from before the freeze.

## Cause
The gateway aged the replicas' readings by the clock that it was judging, so old readings looked fresh. A token's `exp` and a webhook's age were judged by that clock alone.

## Fix
A `once` carries its time, and the leader admits nothing if most of its shard's clocks are over a minute from that, either way. The answer is 504, since another leader may have admitted another copy.
The gateway then forgets its readings, so the next request asks for new ones and gets 503. It asks the request's own shard and two others in turn. They used to be the first two, so it might never have heard the one that agreed.

A request with a token or a signature is also judged by the latest time that most replicas of a shard have given, if that is over a minute ahead. Those readings are not aged, so that time has surely passed.

## Test
In `protocols/gateway.rs`: `a_gateway_that_was_frozen_with_its_clock_…`, `a_gateway_whose_clock_is_behind_judges_a_token_…` and `any_shard_may_confirm_the_time_…`.

## Cost
One byte in each request to a leader, and eight more with a time. No round trip. If most clocks of a workflow's own shard are wrong, its requests with a time now get 504.

## Options
| Option | Why not |
| --- | --- |
| Ask the replicas for their clocks after each such request has come | It is exact, but adds a round trip to every such request, and to every write with a token. |
| Have each packet say what its sender expects the receiver's clock to be | Every packet grows, and requests that are in flight are sent again without the gateway's check. |
| Have the leader demand that most clocks agree | A shard with one wrong clock and one dead replica would admit no such workflow. |

## Still open
- If the frozen machine also has a replica of the workflow's shard, and another replica is away, most clocks do not dispute the time. `a_gateway_that_was_frozen_with_a_leader_…` is expected to fail.
- A token that expired during the freeze is taken until most replicas of a shard have been heard again. The promise about tokens assumes a right clock.
