# 1922. A restore stranded the workflows of a version that the last binaries had dropped

It was found by independent testing of restores.

## How it showed
Five payments of an earlier version were in flight at a backup, and three upgrades followed. After the restore, `reconcile calls` listed none of them, and succeeded. No upgrade brought their version back.

## Cause
A workflow that cannot be replayed shows no call. And `upgrade` never carried a version of which the nodes had only the text, since no workflow of it could come back before there were restores.

## Fix
`upgrade` carries such a version if a workflow needs it, and the cluster file has its settings. Until then `reconcile calls` fails, and names the workflow and the remedy.

## Test
`a_repeated_upgrade_carries_the_dropped_version_that_the_backups_workflows_need`, in `examples/restoring.rs`.
