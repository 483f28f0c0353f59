# 1643. Intact data was of no use without the file of secrets

It was found by an independent reading of the manual's warnings (c18).

## How it showed
If the volumes outlived the machines, and there was no backup, no node could open them.

## Cause
A data folder had only a fingerprint of `hash_seed`, which places every key.

## A fix that was undone
A replica copied the seed into its data folder at each start. That put a secret where the manual promises none (P68), and the audit's runs `strangers` and `strangers-tls` found it. Whoever had a copy of one disk could aim keys at one shard, and a seed cannot be changed.

So for a while the operator had to keep a copy of `cluster.secrets`. Every machine has one, and every backup has the seed.

No release wrote the copy. A start leaves one that it finds, since that may be the only one.

## The fix
Each replica writes a *share* of the seed in its folder at each start: one point of a line over the integers modulo 2^64 - 59, which has the seed at 0. `becalm recover-secrets` takes any two, checks the result against the seed's fingerprint, and writes the file with new keys.

| The line's slope | |
| --- | --- |
| Random | All nodes need the same, so it would be one more secret in a file that old clusters lack. |
| A hash of the seed | One share would then let a search test seeds. |
| An HMAC under `peer_key` | Chosen. Without that key a share fits every seed. After a change of the key, a folder that has not started since fits no other, and the command says so. |

**Cost.** A disk or a backup of volumes that has two replicas' folders gives the seed away. Shares by machine would not, but a cluster on one machine would then have only one.
Two folders are needed, each of which has been started by this release.

`data_is_served_again_although_the_file_of_secrets_is_lost` was the expected failure.

## A lost file
A node refuses to start without the file, and refuses a folder of another seed. But `up` wrote a file with a new seed, which its nodes then refused. It now writes none beside data, and says what is missing.

## Test
`no_data_folder_has_the_seed_and_no_node_starts_without_it` and `a_folder_that_has_lost_its_secrets_gets_no_new_seed`. Both failed before.
