# 1643. Intact data was of no use without the file of secrets

It was found by an independent reading of the manual's warnings (c18).

## How it showed
If the volumes outlived the machines, and there was no backup, no node could open them.

## Cause
A data folder had only a fingerprint of `hash_seed`, which places every key.

## Fix
A replica copies the seed into its data folder at each start. The other secrets can be made anew, the cluster's name is in `identity`, and the rest of the cluster file follows from the list of machines and the options.

## Test
`data_is_served_again_although_the_file_of_secrets_is_lost`.

## Cost
Whoever steals a disk now has the seed too, and can aim keys at one shard. They had the data already.
