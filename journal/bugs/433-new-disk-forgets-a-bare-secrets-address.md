# 433. A replica with a new disk can send a bare secret to another provider

## How it showed
By reading, and then [on real processes](../testers.md#calls-in-doubt-pinned-accounts-and-named-effects). An operator changes a service's address without its bare secret, or the reverse. Replicas that have run with the old pair withhold new calls, and `status` fails.
One that starts on a new disk takes the new pair to be right, and sends the key if it leads. So did one that could not read its file `pairings` ([382](382-unreadable-pairings-trust-any-address.md)).

## Cause
Each replica remembers its pairs by itself, and they are not among the data that it copies from its peers.

## Why it is open
No fix has been tried. The pairs could be kept in the shard's Raft group. To refuse bare secrets would end it too, and would break every existing cluster file that has a service.
A secret that [names its address](../../docs/operations/secrets.md#writing-a-secret) is not affected, and nor is `becalm up`, which writes it so.

## Test
`a_replica_with_a_new_disk_sends_no_bare_key_to_the_address_of_another`, in the CLI's `rotation.rs`, is expected to fail.
