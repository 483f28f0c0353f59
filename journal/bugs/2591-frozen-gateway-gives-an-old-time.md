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

## A leader that was frozen too
If the frozen machine also had the workflow's leader, and another replica was away, the leader's own readings were as old as the gateway's, and most clocks did not dispute the time.

No node can tell that it was frozen without hearing from another, so the first option above was needed after all, though only for a `once` with a time. The leader asks its peers in a ReadIndex round that begins after the request has come (`leader/times.rs`).
If two clocks then differ and the third is away, the time is refused only for the first minute of that difference. After that, every reading by which the gateway had confirmed it is from after the freeze.

**Test.** `a_gateway_that_was_frozen_with_a_leader_…`, which was expected to fail, and `a_clock_that_leaps_keeps_no_time_from_a_workflow_…`.

**Cost.** Two more hops and no sync for a `once` with a parameter `from now`, by the simulator's count. One round serves a batch. If a clock leaps while another replica is away, such requests get 504 at that shard for a minute.

**Wrong guess.** That the clock which differs from the time is a peer's. If a follower was frozen with the gateway, it is the leader's own. An independent test showed that, and `a_gateway_that_was_frozen_with_a_follower_…` does now.

**Not chosen.** Judging the time once the admission is committed would need no round, since the acknowledgement has a fresh reading. But that entry may hold the answer or a first effect, which cannot be taken back.

## Still open
- A token that expired during the freeze is taken until most replicas of a shard have been heard again. The promise about tokens assumes a right clock.
