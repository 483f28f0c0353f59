# 433. A replica with a new disk can send a bare secret to another provider

## How it showed
By reading, and then [on real processes](../testers.md#calls-in-doubt-pinned-accounts-and-named-effects). An operator changes a service's address without its bare secret, or the reverse. Replicas that have run with the old pair withhold new calls, and `status` fails.
One that starts on a new disk takes the new pair to be right, and sends the key if it leads. So did one that could not read its file `pairings` ([382](382-unreadable-pairings-trust-any-address.md)).

## Cause
Each replica remembers its pairs by itself, and they are not among the data that it copies from its peers.

## Fix
Each Raft group stores the pairs that its leaders have had, as digests. A new leader adds its own if its secret is bound, or if neither its data folder nor the group disputes it.
It withholds a bare key from an address if the group knows either with another, and never both together. It then fails `status`, and logs why.

| Option | Why not |
| --- | --- |
| Compare with the journals in flight | An idle group has none. |
| Record a pair at each admission | A group that had admitted nothing would know nothing. |
| Copy the file from the peers | The node would have to write its host's file, and to know when it had heard enough. |
| Refuse bare secrets | It would break every existing cluster file that has a service. |

The file stays, since a follower must say at its start that its secret is half changed.

## What it cost
One stored name, a read at each election, and a write at the first election with each pair. A call with a bare key looks through the group's pairs. Speed was not measured.
The first start after format 18 still takes a bare key to be for its present address, since nothing was remembered then. So does a new cluster.

## Why the rest cannot be fixed
In both cases the nodes' disks and settings are the same, byte for byte, whether the bare key is for that address or not. Only the provider could tell, and to ask it is to send the key.
So the only whole fix is to send no bare key at all, which would stop the calls of every cluster that has one, though nearly all are right. A [bound secret](../../docs/operations/secrets.md#rotating-a-key) has no such gap.
So a leader that records a service's first pair from a bare secret warns that it takes it on trust, and how to bind it. A provider's refusal of the key then fails `status`, as a stuck call.
`a_group_that_has_known_no_pair_says_that_it_takes_a_bare_key_on_trust` tests the notice.

## After a forced recovery
A recovered group may have no record, take the wrong pair from a leader with a new disk, and so overrule the one file that knew better. Now a replica's file stands while its shard is held, in which no call is made, and `resume` refuses while any node disputes a pair.
A bound secret ends the dispute. `a_recovered_shard_is_not_resumed_while_a_replica_disputes_its_bare_key` tests it on real processes.

A shard of which nothing is left was at first treated like a new one. But its founding says that it was forced, and it is held. So its leader now records no first pair from a bare secret, and `resume` refuses while any replica finds none recorded.
To store which pairs were taken on trust would have needed a new name, and a rule for clearing it. A restore, and a shard with no workflows, go on as before. `a_shard_that_was_wholly_lost_takes_no_bare_key_on_trust` tests it.

## Test
`a_replica_with_a_new_disk_sends_no_bare_key_to_the_address_of_another`, on real processes, and `a_group_keeps_a_half_changed_bare_key_from_being_sent_…`.
