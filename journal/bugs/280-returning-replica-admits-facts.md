# 280. A replica that had been away let new facts into a full key

## How it showed
A tester found it on real processes. A cart filled while one replica was down, and its only client was told 413. The replica was started with its disk, and for a quarter of a second that client's new lines got 200: 35 to 48 of them in three runs.
A workflow's merge did the same. Nothing was lost, and the bound of `limit` times replicas held, but nothing had raced.

## Cause
Each replica counts for itself, so one that has missed facts finds room. A fact that it has stored can no longer be refused, and is forced into the others.

## Fix
Every merge under a limit now checks for room at a majority first, and the hints below are deleted. [Checking for room](../checking-for-room.md) has the rule, the other options and the cost.
The hints had failed after a power cut: with every node restarted, nobody remembered that a replica was behind, and a full cart took lines until that was repaired.

`nor_does_a_replica_whose_absence_nobody_has_noticed` was expected to fail, and now passes. `protocols/checks_for_room.rs` has the restart of every node, and keys that are full only when all replicas' facts are put together,
for three and five replicas. The simulator's oracle now demands that each fact came with a merge which fitted beside all that was known when it began. It catches `NoCheckForRoom` at seed 1.
A search of some minutes did not catch `CheckTrustsTheGreatestCount`, which needs facts that are scattered and stay so. A scripted test and the model guard that.

The rest of this entry describes the first fix.

## The first fix
Such a replica must not be sent the fact before the key is known to have room.

- A replica notes which of its peers were away while a key filled, until anti-entropy has brought them that key. Its packets' headers call those *behind* (`crdt/missed.rs`), and a replica that is called so says it too.
- If a merge under a limit would go to a replica that is behind, its caller first checks for room at a majority, as a workflow always does. Nobody is left out, so a majority is still enough.
- If only some replicas of that majority are full, the key is read. If what is read has no room, the answer is `full`, with nothing sent. That holds for a workflow's check too.
- Several facts can lack room in a key that is only nearly full, which a second tester showed after an ordinary restart. So headers also name the replicas that are *lagging*: away, or not yet repaired since. A merge of several facts checks first beside those too.

## What that left
The hint can be missing. That is so if the replica was silent for under a second, or only to the gateway; if all of its peers have since restarted; if the key fills just after the last header that the gateway had;
or if a gateway hears only from a coordinator that is behind, and cannot hear its peers. Nor does a check notice a key that is full only when all replicas' facts are put together.

No fix is whole while an add takes one round trip. A replica that has missed facts unnoticed is in the same state as one whose key has room, and there it must store the add at once, since one peer may be down.
A read before every add would end it, at twice the hops and the cost of the whole key. That has not been built.

## Test
`protocols/behind.rs`. With `NobodyIsBehind` planted, it shows the adds getting in as they did. `nor_does_either_admit_several_facts_…` failed until replicas were called lagging. `nor_does_a_replica_whose_absence_nobody_has_noticed` is expected to fail.

## Cost
A new format, and a byte in each header while some replica is behind. While a replica that serves is behind, every merge under a limit at its shard takes one more round trip, which syncs nothing and goes by no coordinator.
That ends with the repair of the keys that filled, and so lasts for as long as that replica cannot hear its peers. A merge into one of those keys may read it whole. While a replica is lagging, headers have up to three more bytes, and merges of several facts take that round trip. These are reasoned, and not measured.

## Review
An attack on paper found most of the ways, above, for the hint to be missing. It found no way to lose data. In the tester's script, on real processes, all 30,910 adds after the three restarts now got 413. So did all 2,161 merges of several facts in the second tester's.

That tester also found that a merge which was sent again, around a coordinator, went to a replica that had come back meanwhile, with no check. That resend now adds no replica that is behind. `nor_does_it_admit_an_add_that_was_under_way_…` failed before.
Under random faults, 4 to 6 merges in 85,000 requests still passed a limit with one shard, where about 1,500 had. With four shards, and so coordinators, 64 did before this last repair, and 2 in 44,800 after it. Those were not traced.
