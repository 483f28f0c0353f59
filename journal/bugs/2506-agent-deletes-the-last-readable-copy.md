# 2506. An agent deletes the last readable copy

## Who found it
An independent test: `scaling/spare_and_agent_delete_the_last_readable_copy`.

## How it showed
One replica had a bad block, which `status` reported, and another had missed writes. A spare replaced the third. When that machine came back, its agent deleted its intact data, and 541 of 1,000 acknowledged notes were gone.

## Cause
There were two definitions of a healthy replica: the agents' lacked the unreadable store. And they took a majority that is ready for one that has the data, while the replacement was still blank.

## The fix
`Standing::is_sound` asks what `status --ready` and the node itself ask. No machine is replaced, and no step begun, beside a replica that is not sound.

That alone is not enough, since the scrubber may need a day to find a block. So old data goes only when *every* replica that has its keys is sound, and none lags. A blank replacement has then read all of it from its peers.

Until then the data is *retained*, and `scale` lists it. It holds up no step and no replacement, since the repair that it waits for may be one of those. Only while every replica is sound does a step wait for its deletion, as before.

## The test
`data_is_retained_while_a_successor_cannot_read_its_store_or_lags`, `no_machine_is_replaced_while_another_replica_cannot_read_its_store` and `retained_data_holds_up_a_step_only_while_it_is_about_to_be_deleted`. Two assertions of `leftovers/tests.rs` that demanded a deletion on a majority's word now demand the opposite.

## Cost
A machine keeps old data for as long as a replica of its keys is down.

## Wrong guesses
Merely waiting for all replicas would deadlock: a machine with old data could take no replica, so a machine that died just after a split could never be replaced.
