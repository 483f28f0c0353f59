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

For that case the user's cache lists each cluster with its restores (`launch/succession.rs`). Once a restore is resumed, `up` refuses the original,
until the user gives `--moved`, after which it refuses the restore. A restore that is never resumed, or is resumed with `--waive old-cluster`, keeps nothing out. The first design had a restore do so from its first start, so a copy for tests would have stopped the real cluster.

## Three gaps under `up`
Independent testing found that a renamed restore was taken for deleted, so its original started. And a restore missed an earlier restore, or an original that had started at new addresses before it.

The list had only paths. Whether a restore was resumed was kept in its folder, and an earlier cluster wrote its addresses into the later ones' folders when it started. Both depended on where a folder was, or on the order of starts.
Now the list itself has each member's last addresses, and whether it has taken over. `reconcile`, `resume` and `status` read it when they run, and look for all earlier members. A restore's folder has the list's path, since those commands may have another cache than `up`.

The tests are `a_restore_finds_an_original_that_started_elsewhere_before_it`, `a_second_restore_finds_the_first` and `a_resumed_restore_keeps_its_original_out_under_another_name`. All three failed before.
A deleted restore cannot be told from a renamed one, so if it had been resumed, its original needs `--moved` once. Every cluster of `up` now has a list.

## Three more, in that fix
Independent testing of the fix found these.

| What showed | Cause | Test |
| --- | --- | --- |
| A restore was resumed under another cache and moved here, and its original started. This was a regression. | Only the other cache knew of the `resume`. | `a_restore_that_was_resumed_under_another_cache_keeps_its_original_out` |
| An original was started with `--restored` and resumed beside its restore. | It took over at its start, and looked for nobody. | `a_restored_original_takes_over_only_when_it_is_resumed_after_its_restore_has_stopped` |
| An original ran while its restore was held. Once that was resumed, the original started and the restore did not. | `resume` left the restore's place in the list. | `a_restore_that_is_resumed_last_keeps_out_an_original_that_ran_while_it_was_held` |

Now a cluster takes over when it is resumed, and not when it starts held. Before that it also looks for each that has taken its place, and afterwards it comes behind them all. A restore's folder says so again, as well as the list. All three tests failed before.

`up --restored` is not refused, since an old copy of the original could then start only with `--moved`, which holds nothing. Nor does a cluster look for a later restore that has not taken over: that is held, or its user gave the waiver, and it looks for the earlier ones itself.
The cost is that a replaced folder needs `--restored` at each start until it is resumed.

## What cannot be fixed
Take two runs. In one, every machine loses power and returns. In the other, the same happens, and meanwhile a backup is restored and resumed elsewhere. Until a message from the restore arrives, the old nodes have the same disks and inputs in both.
In the first run they must retry their calls with no operator. So they do in the second, and no message need ever arrive. Only what both depend on can tell them apart: the services, by a revoked key; or a witness outside the cluster, as the cache is for `up`.

An order from the restore could shorten that time where the old nodes can be reached. It could be signed only by something in the backup, so whoever reads a backup could stop the live cluster for good. It was not built; `status` fails instead.

## Test
`a_restore_is_resumed_only_once_the_old_cluster_has_stopped_and_all_is_reconciled_after_that`, `only_another_cluster_of_the_same_name_is_the_old_one` and `an_old_node_that_is_paused_counts_as_running`. For `up`, `an_original_that_returns_at_other_addresses_is_found_and_does_not_start_once_its_restore_is_resumed`.
The two unit tests failed when no node was taken for the old cluster. The test on real processes was not tried so.

## Cost
Each admin port shows anyone two digests, of the cluster's name and of its restore's id. An old cluster that comes back only after `resume` is not stopped, but `status` fails and names it. If the old machines are gone, that takes `status` 2 s, until `old_nodes` is deleted.

## A `resume` that is repeated
Independent testing of that mend lost one request of `resume`, and ran it again as told. The repeat found nothing held, so the takeover was never noted, and the original started beside its restore.
It is now noted after the last refusal, and before any shard is resumed. `so_does_one_whose_resume_had_to_be_repeated` failed before that.

That mend held under independent testing, which found two older gaps. Neither has been tried. `up` does not look at the list again once its nodes answer, so an original that is just starting is missed. And the takeover is noted only if `listed-in.json` lies beside the cluster file that `resume` is given.

## Outcome
**Under `up` it is fixed,** by [a lock and a list](../copies.md) in place of `launch/succession.rs`. The tests are `a_restore_is_not_resumed_while_its_original_is_starting`,
`a_restore_that_is_resumed_through_a_copy_of_its_cluster_file_…` and `a_restore_is_reconciled_again_if_its_original_has_run_…`. `in_no_order_of_steps_do_two_copies_serve_…` tries 16,807 orders.

**On machines it is a limit,** by [the argument above](#what-cannot-be-fixed). These were weighed against it:

| Way | Why it does not close the gap |
| --- | --- |
| A lease from outside | That is the witness of the argument. Its outage stops a healthy cluster, and Becalm depends on nothing but its own nodes. |
| Holding any cluster that has long been stopped | It ends unattended restarts, and misses an original that was only cut off from the operator. |
| One idempotency key for each cart | Both clusters already use one key for one request. A second card would get the first's decline, and both would still sell the last unit. |
| Demanding a new key of each service | A new key does not show that the old one is revoked, and only a charge could test that. |

The product says so three times. `resume` refuses without `--old-cluster-is-stopped`, it refuses while an old node answers, and `status` fails if one comes back at an address that the backup knew.
`a_silent_old_cluster_needs_the_operators_statement_and_fails_the_status_if_it_returns` tests the first and the last. An old cluster that comes back at other addresses sends the restore nothing, so that cannot be reported.
