# 1216: after a forced recovery, a damaged log makes a replica "another history"

**Fixed.** It was found by independent testing of the core, as `core/damaged_log_after_a_recovery_is_another_history`.

**How bad.** Minor. One replica stays out until an operator wipes it, and `status` says that either history "may be the real one". Nothing is lost unless the operator picks the old one. It takes a finished forced recovery, and then damage to one replica's newest log file before its next checkpoint.

**Promise.** P82, and `docs/operations/disks.md`: "The node then keeps that file as a leftover, and catches up from its peers". P42.

**Seen.** First in a recorded run, where the replica still waited after five minutes. The script showed it in 2 of 2 runs. The control, with the same damage and no recovery, caught up by itself.

**Cause, by reading.** The founding is only in the log (`Record::Identity`) until the next checkpoint, which a quiet shard may not make for long. A start that drops the damaged log has the checkpoint's earlier founding. `covers` (`crates/runtime/node/src/incarnation/history.rs:68`) then fails, because this replica's place is no longer vacant.

**Fix.** A replica whose data goes over to another founding makes a checkpoint at once, and again at its next start if a crash came first. Only damage before that checkpoint is written still needs an operator.

**Test.** `a_log_that_is_damaged_after_a_forced_recovery_…` in `protocols/reboots.rs`. Without the fix, the replica was still not ready.
