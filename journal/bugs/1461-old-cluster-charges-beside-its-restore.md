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
A restored folder also took the addresses of its stopped cluster, which then started unseen on others (`recoveries/up_misses_its_old_cluster_at_other_ports`). It now has its own, unless both are given one `--host`.

For that case the user's cache lists each cluster's restores (`launch/succession.rs`). An original that starts beside a held restore adds its new addresses to that one's `old_nodes`. Once the restore is resumed, `up` refuses the original,
until the user gives `--moved`, after which it refuses the restore. A restore that is deleted, never resumed, or resumed with `--waive old-cluster` keeps nothing out. The first design had a restore do so from its first start, so a copy for tests would have stopped the real cluster.

## What is still open under `up`
Independent testing found three gaps. A restore that is renamed is taken for deleted, so its original starts: the cache should keep that it was resumed.
And addresses are announced only when the earlier cluster starts, so a restore misses an earlier restore, or an original that had started first: the later one should fetch them. Neither fix has been tried.

## What cannot be fixed
Take two runs. In one, every machine loses power and returns. In the other, the same happens, and meanwhile a backup is restored and resumed elsewhere. Until a message from the restore arrives, the old nodes have the same disks and inputs in both.
In the first run they must retry their calls with no operator. So they do in the second, and no message need ever arrive. Only what both depend on can tell them apart: the services, by a revoked key; or a witness outside the cluster, as the cache is for `up`.

An order from the restore could shorten that time where the old nodes can be reached. It could be signed only by something in the backup, so whoever reads a backup could stop the live cluster for good. It was not built; `status` fails instead.

## Test
`a_restore_is_resumed_only_once_the_old_cluster_has_stopped_and_all_is_reconciled_after_that`, `only_another_cluster_of_the_same_name_is_the_old_one` and `an_old_node_that_is_paused_counts_as_running`. For `up`, `an_original_that_returns_at_other_addresses_is_found_and_does_not_start_once_its_restore_is_resumed`.
The two unit tests failed when no node was taken for the old cluster. The test on real processes was not tried so.

## Cost
Each admin port shows anyone two digests, of the cluster's name and of its restore's id. An old cluster that comes back only after `resume` is not stopped, but `status` fails and names it. If the old machines are gone, that takes `status` 2 s, until `old_nodes` is deleted.
