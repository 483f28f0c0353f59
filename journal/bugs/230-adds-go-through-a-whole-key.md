# 230. Once a workflow had merged into a large key, adds to it took down their shard

## How it showed
A tester who attacked [reservations](36-workflow-hangs-at-a-full-key.md) on real processes had one workflow merge into a key of 2,500 facts of 900 bytes. Each later add cost a replica 7.8 ms, where it had cost 0.1 ms.
Under 640 such adds a second, over half of the adds to other keys of the shard got 503 or 504. No fault was needed, and no release had this.

## Cause
If a key had ever had a reservation, each merge counted its places by three unions of the whole key, and so bypassed the index of a large value.

## Fix
The places taken are the key's facts, and the reservations that are not facts yet (`crdt/places.rs`). The index has the first number, and finds a new fact by a search.
The second kind are remembered beside the index of the reservations, so that a key which workflows have filled is not gone through either. That memory names the key's index, and is void once either index
is dropped, as it is whenever a value could lose a fact. A workflow's check and its reservation use the index too.

## Test
`places_by_the_indexes_are_those_that_whole_unions_give` compares the new counts with the old unions, over random merges, checkpoints, seals and removals. It fails if the memory outlives the key's index.
`counting_the_places_of_a_key_that_workflows_have_filled_goes_through_neither_whole_value` fails if the reservations are gone through each time.
In the tester's script an add now costs 0.06 ms, against 0.07 ms in its control, and every request gets 200. A new add to a key that workflows have filled costs 0.24 ms, against 0.16 ms for a plain key.

## Cost
The first count after a checkpoint goes through the key and its reservations once. Each count looks up every reservation that is not a fact yet, and those are in memory a second time.
A large key that is frozen or sealed has no index, and is still gone through.

## Review
Another tester raced workflows and adds at keys with a limit, in 270,000 requests on real processes under cuts, kills and pauses. Nothing was lost, stored despite `full`, refused with room, or stuck.
