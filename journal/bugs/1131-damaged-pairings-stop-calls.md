# 1131. One damaged file stopped a shard's calls

## How it showed
Independent testing of damaged disks found it (`core/one_damaged_file_stops_a_shards_checkouts`). One bit flipped in a replica's file `pairings`. It led its group again, withheld every call, and could found no heir.

## Cause
The fix of [bug 382](382-unreadable-pairings-trust-any-address.md) had a replica that cannot read that file send no bare key. The file had no checksum either, so other damage passed for a changed secret.

## Fix
Each entry has a checksum. A damaged file counts for nothing and is written anew, as on a new disk. That is safe since [bug 433](433-new-disk-forgets-a-bare-secrets-address.md), because each group remembers the pairs too.

## Test
`no_flipped_bit_withholds_a_key_or_stops_an_heir` replaces the test of bug 382. `a_group_keeps_a_half_changed_bare_key_from_being_sent_by_a_leader_that_remembers_nothing` covers what that one did.

## Cost
Such a replica reports a half-changed secret only once it leads, or when `status` compares it with its peers.
