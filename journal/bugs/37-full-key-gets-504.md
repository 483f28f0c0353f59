# 37. A full key got 504 for as long as a replica was away

**Part of this is still open.**

## How it showed
With four shards of carts and one replica of each killed, a new line for a full cart got 504 and never 413. So it did with one shard, while a replica was catching up.

## Cause
`full` needs the word of every replica that the merge may have gone to. Only the first direct send left out one that was away. A coordinator could send to any, and resends went to all.
A replica that is catching up answers pings but no merges, so it never counted as away.

## Fix
Under a limit, every send of a merge keeps to the replicas that are present (`caller/recipients.rs`). A forward names them, and the coordinator keeps within them. A replica is absent if it is silent, or says that it is not serving.
A gateway that uses a coordinator hears from no other replica, so each packet's header now says which of the sender's peers are absent. The absent are pinged, and are sent the merge again once they answer.

That left the first second of a replica's silence, and a gateway whose own link to it is cut. So a full replica now *vouches* for each peer that has durably held the same full value, which anti-entropy tells it at no cost (`crdt/repair.rs`).
A copy that reached such a peer earlier would be in that value, and one that reaches it later finds no room. A majority must still say `full` itself.

**What is left.** The key may have filled so lately that nobody knows whether the silent replica is full. That is within about 200 ms of its silence, or after; or just after a restart or a lost disk in the shard.
Then two histories look the same to everyone else: in one the replica was full, and in the other it had room, stored the fact, and will spread it. `nobody_vouches_for_a_replica_that_has_missed_the_last_fact` is the second.
So while a replica stores a fact on first hearing it, and spreads all that it stores, no rule can say `full` there, and 504 is the true answer.

**No fix is possible while an add takes one round trip.** We first thought that consensus on each refusal would do, with the silent replica giving up a fact that had lost. But suppose that it has missed the adds which filled the key, is sent
the new fact, stores it, and goes silent. Its disk is the same as if the key had had room, and the add had been acknowledged by it and one peer. If both peers then lose their disks, a forced recovery must keep the fact in the second
history, and so keeps it in the first. Whatever the peers had stored or agreed, `full` would have been a lie, and a wrong answer is worse than a 504.

The peers cannot say `Done` either. Any number of adds can be in that position at once, and they cannot tell which the silent replica has, so they would have to take all, past the bound.
Nor does a slower path near the limit help, since that replica is far from the limit by all that it knows. Only a second round in every add would, such as the reservation that [workflows now make](36-workflow-hangs-at-a-full-key.md).
That doubles the hops and the syncs of all adds, to turn a true 504 into a 413 for one second.

**An attempt that failed.** We built that slower path all the same. A replica only reserved a key's last place, and took the fact in a second round, and `full` needed only a majority. The test that is expected to fail then passed.
With a limit of 3 and a silent replica that had missed one fact, an add was told `full` and left nothing. When it had missed two, the add was told `full`, and its fact appeared once that replica was back.
A wider margin only moves that, until it is the whole limit.

**Since [every add checks for room](../checking-for-room.md)**, an add that begins when its key is full is told so by a majority, with nothing sent, also through a coordinator.
The argument above now applies only to an add whose check found room, and whose key filled before its merge arrived. `an_add_that_loses_the_race_for_the_last_place_…` shows that, and is expected to fail.
`a_gateway_is_told_full_at_once_when_a_replica_has_just_gone_silent` passes.

## Test
In `protocols/limits.rs`: `a_gateway_with_a_coordinator_is_told_full_while_a_replica_is_away` and `a_gateway_is_told_full_while_a_replica_catches_up`. Both failed before.
So did `a_gateway_with_a_coordinator_is_told_full_while_its_link_to_a_replica_is_cut` and `a_gateway_is_told_full_at_once_when_the_silent_replica_is_known_to_be_full_too`, before replicas vouched.
`a_replica_cannot_tell_an_acknowledged_fact_from_one_that_its_peers_had_no_room_for` plays both histories, and finds the same data, and the same key after a forced recovery.

## Cost
One byte in each header and each forward. A replica that is catching up is no longer sent new merges, and gets them by anti-entropy. If one replica returns as another goes, a merge may wait for one resend, of 100 ms.
Vouching takes a byte in each `full`, and four bits for each bucket. When an incarnation ends, every bucket's digest is offered again, as it is after a restart. These are reasoned, and not measured.

## Review
The seeds in [bug 7's review](07-workflows-pass-a-limit.md#review), with and without coordinators, found no wrong `full`, and no gateway's merge that stayed unanswered while a replica was cut off.
A scripted schedule did find one: a replica that was left out may later admit the same path for another merge, and a late copy of the refused one then raised its value. Bug 7 has the fix.

Vouching was attacked by reading, and with 1,500 random schedules of adds from several gateways, on three replicas and on five, among one-way cuts, late packets, hung logs, restarts and lost disks. No add that was told `full` landed. Those schedules were not kept.

The argument that no fix is possible was read by someone who had not made it, who found no hole.
