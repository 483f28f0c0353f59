# 2636. A backup with no gateway restores the old version

## Who found it
An independent test: `tools/backup_with_no_gateway_restores_the_old_version`.

## How it showed
An edit had gone out at the gateways alone, which were then stopped. The backup recorded the replicas' version, and its restore charged the old fee.

## Cause
With no gateway, a replica's version was taken for the served one.

## The fix
`backup` then waits for a gateway if the guards list a later version as served, or if the cluster file's `serve` names another.
It takes neither's word: the later version may have been rolled back, and the file may be an old copy.

## The test
`no_rollback_reaches_a_deleted_state_and_no_backup_guesses_the_served_version`.
