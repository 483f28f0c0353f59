# 1461. An old cluster charged beside its restore

## Who found it
Independent testing of the documents' warnings: `defaults/old_cluster_charges_beside_its_restore`.

## How it showed
A backup was restored, reconciled and resumed while its own cluster ran. Both confirmed one cart, and both passed `status`.

## Cause
No command tried the addresses that the backup has.

## Fix
`restore` writes them into the cluster file, and `reconcile calls` and `resume` refuse while one answers. Once it has stopped, the quiet time and the reconciliation [begin again](../receipts.md).
At first only replicas were tried. An independent tester split the old cluster after its backup, which gave every replica new ports (`recoveries/old_cluster_hides_behind_a_split`), so gateways are tried too.
A restored folder also took the addresses of its stopped cluster, which then started unseen on others (`recoveries/up_misses_its_old_cluster_at_other_ports`). It now has its own, unless both are given one `--host`. That case, which the script has, is still open.

## Test
`a_restore_is_resumed_only_once_the_old_cluster_has_stopped_and_all_is_reconciled_after_that`, `only_another_cluster_of_the_same_name_is_the_old_one` and `an_old_node_that_is_paused_counts_as_running`.

## Cost
Each admin port shows anyone two digests, of the cluster's name and of its restore's id. An old cluster that comes back only after `resume` is not stopped, but `status` fails and names it. If the old machines are gone, that takes `status` 2 s, until `old_nodes` is deleted.
