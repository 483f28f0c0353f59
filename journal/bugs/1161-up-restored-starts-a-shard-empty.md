# 1161. `up --restored` started a shard empty

## Who found it
Independent testing of backups: `backups/up_restored_starts_a_shard_empty`.

## How it showed
A copy of a folder lacked one shard's data folders. `up --restored` came up, named nothing as missing, and read a booking as `unbooked`. It had also erased the anchors that showed that the shard once had data.

## Cause
`up` prepared every replica, and then forced each shard's recovery with code of its own, which lacked the check that `restore finish` has.

## Fix
Before it builds or writes anything, `up` requires a used data folder at a majority of each shard. Both commands then recover a shard with one function, which asks the running replicas too, since a folder may be there and be damaged.

## Test
`a_copy_that_lacks_most_of_a_shard_is_not_restored`.

## Cost
A copy with only a minority of a shard needs `force-recover --accept-loss`, as a cluster on machines does.
