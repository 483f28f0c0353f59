# 1567. A backup of `up` is restored with too few gateways, and `scale` names the wrong node

Both were found by [independent testing](../testers.md) of backups and of scaling.

## How they showed
A backup of `up` with three gateways was planned onto three machines with one. And while a retired source was dead, `scale` said only that some healthy heir had a peer that lagged.

## Causes
A restore keeps gateways in proportion to machines, and `up` calls each node a machine. `scale` named the first replica that had any trouble, even if that was only another's.

## Fixes
`up` stands for as many machines as a shard has replicas. `scale` names a node that is down before any that is not ready, and a replica that lags by its own name. It already added the agent's complaint, which names the source.

## Test
`a_backup_of_up_keeps_its_gateways_on_three_machines`, and `a_step_waits_for_the_replica_that_is_down_by_its_own_name`.
