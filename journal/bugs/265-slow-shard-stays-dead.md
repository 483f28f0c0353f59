# 265. A shard that came back slow went on being taken for dead

## How it showed
A developer found it by review of the fix of [174](174-dead-shard-takes-the-room-of-others.md), which caused it. In a scripted cluster, a group that is short of memory has 100 workflows a second, each of which reads another shard.
That shard is down for 5 s, and then answers everything in 0.3 s. From 2 to 10 s after it was back, no workflow succeeded, and 786 were told `unavailable`. It has not been seen on real processes.

## Cause
While memory is short, a step gives a shard that has answered nobody for 3 s only 0.1 to 0.2 s, and its RPC is then cancelled. An answer to a cancelled RPC counts for nothing.
So if answers took longer than that, every step gave up first, and the shard had still answered nobody.

The first test that we wrote did not fail. Its workflows took units, at a tenth of the rate. One that has given up a take owes a release, which is given its full time at each look, and so can find that the shard is back.

## Fix
For each receiver that seems dead, one RPC at a time is its *trial*, as in a half-open circuit breaker. That goes ahead of the queue and is given its usual time, and its answer ends the outage for all.

## Test
`replicas_whose_answers_come_after_their_steps_gave_up_are_not_dead` and `a_leader_whose_answers_come_after_their_steps_gave_up_is_not_dead`, in `node/tests/protocols/owing.rs`. Both failed before.

## Cost
One more workflow stays in memory for each dead shard or group. Others are still told `unavailable` until the trial has been answered, which takes a round trip and up to 0.4 s for its next resend.

## What was tried
The first fix counted a shard as alive if a majority of it had been heard, or any replica had given an outcome. It passed both tests, but review found that it would bring 174 back
for a shard that answers only pings, and for a group without a leader in a shard whose other groups work.
