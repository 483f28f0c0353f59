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

**What is left.** If only the link between a gateway and one replica is cut, its peers report nothing, and a gateway that uses a coordinator finds out only when it first goes round that. Its merges into a full key then get 504 for a second.
The check of the promises met this once in 160,000 attempts. `a_gateway_with_a_coordinator_is_told_full_while_its_link_to_a_replica_is_cut` shows it, and is expected to fail.

## Test
In `protocols/limits.rs`: `a_gateway_with_a_coordinator_is_told_full_while_a_replica_is_away` and `a_gateway_is_told_full_while_a_replica_catches_up`. Both failed before.

## Cost
One byte in each header and each forward. A replica that is catching up is no longer sent new merges, and gets them by anti-entropy. If one replica returns as another goes, a merge may wait for one resend, of 100 ms.
These are reasoned, and not measured. A merge that is sent to a replica in the first second of its silence still gets 504, since that replica may have stored it
(`a_gateway_is_told_full_at_once_when_a_replica_has_just_gone_silent`, which is expected to fail).

## Review
The seeds in [bug 7's review](07-workflows-pass-a-limit.md#review), with and without coordinators, found no wrong `full`, and no gateway's merge that stayed unanswered while a replica was cut off.
A scripted schedule did find one: a replica that was left out may later admit the same path for another merge, and a late copy of the refused one then raised its value. Bug 7 has the fix.
