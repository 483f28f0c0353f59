# 1643. Intact data was of no use without the file of secrets

It was found by an independent reading of the manual's warnings (c18).

## How it showed
If the volumes outlived the machines, and there was no backup, no node could open them.

## Cause
A data folder had only a fingerprint of `hash_seed`, which places every key.

## A fix that was undone
A replica copied the seed into its data folder at each start. That put a secret where the manual promises none (P68), and the audit's runs `strangers` and `strangers-tls` found it. Whoever had a copy of one disk could aim keys at one shard, and a seed cannot be changed.

So the operator keeps a copy of `cluster.secrets` again. Every machine has one, and every backup has the seed. An independent reader has a fix left to try: give each folder a share of the seed, so that it takes two.

No release wrote the copy. A start leaves one that it finds, since that may be the only one.

## A lost file
A node refuses to start without the file, and refuses a folder of another seed. But `up` wrote a file with a new seed, which its nodes then refused. It now writes none beside data, and says what is missing.

## Test
`no_data_folder_has_the_seed_and_no_node_starts_without_it` and `a_folder_that_has_lost_its_secrets_gets_no_new_seed`. Both failed before.
