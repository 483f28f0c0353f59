# 1090. No backup could be taken after an upgrade by hand

**Found by** independent testing of backups: `backups/no_backup_after_an_upgrade_by_hand`.

**How it showed.** For an edit's last step only the gateway was restarted, as the manual allows. `status` was healthy, and every backup failed with "an edit is being rolled out".

**Cause.** The command wanted all nodes to name the same served version, and replicas keep the old one until they restart.

**Fix.** All nodes must carry the same versions, and the gateways and fronts must serve the same one, which the backup records.

**Test.** `an_edit_is_out_once_every_node_carries_it_and_every_gateway_serves_it`.

**Cost.** A backup from the end of a rollout's second pass restores as if that pass had ended.
