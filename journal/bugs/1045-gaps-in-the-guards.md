# 1045. Five gaps in the first guards

Independent testing of [the guards](../guards.md) found these, on real processes.

| Script | How it showed, and why | Fix |
| --- | --- | --- |
| `guards/consent_to_an_edit_accepts_a_mistyped_setting` | `--accept-expiry` let a mistyped setting delete data. The guard had not noted that a literal had become a setting with the same value. | It notes that. A setting that has fallen needs its own consent, under any name. |
| `guards/restored_lifetime_does_not_count_at_a_gateway` | A lifetime was put back, and data written through the first gateway was deleted. A gateway could not tell that from a rollout that had yet to reach it. | The guard lists the gateways that have served the lower value. |
| `guards/rollback_keeps_an_unused_consent` | `upgrade` with no flag took the consent of an upgrade that had been rolled back in its first pass. | Until some node serves the version, each run needs the flag. |
| `guards/rollout_undoes_its_own_consent_after_a_rollback` | Nodes that had been rolled back raised the guard to their own lifetime, which no consent had withdrawn. | A value that falls short counts as withdrawn. |
| `guards/drill_refuses_a_backup_after_a_rollback` | `up` refused the shorter lifetime of a restored cluster that had been rolled back. | It lets an earlier version fall short in its durations, as `rollback` does. |

## Test
Three in `cluster/src/guards/tests.rs`. The third and the last gap have only their scripts.

## Cost
After a lifetime is lowered, each gateway's first start changes the guards once more.
