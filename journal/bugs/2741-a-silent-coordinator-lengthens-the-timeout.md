# 2741. Adds got 504 while a shard's replicas were cut from each other

## How it showed
In an independent test, with four shards and about one request a second, 14 of 19 adds took over 1 s, and some got 504. The audit's `four-shards` failed so too.

## Cause
The gateway went round a coordinator that could not reach its peers, and the replicas answered at once. It took that for a sign that its timeout was too short, and doubled it, up to 0.9 s. No first send was ever answered, so nothing reset it.

## Fix
A coordinator's silence lengthens the timeout only if that coordinator is still the first to answer.

The first cure never counted it. At a round trip of 150 ms, a gateway with few reads then sent each of them twice, for ever.

## Test
`protocols/coordinators.rs` has both. The first test failed without the fix, and the second with the first cure.

## Cost
None was seen. While the cut lasts, a check and a merge each still wait 100 ms for a coordinator.
