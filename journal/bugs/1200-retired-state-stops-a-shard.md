# 1200: a retired state spoiled backups, kept replicas out, and stopped shards

**Found** by independent testing of edits: `edits/retired_counter_spoils_backups`, `edits/retired_counter_keeps_a_replica_out` and `more/retired_state_in_a_journal_stops_a_shard`.

**Seen** once no version in the build had the state: after four more edits, or after a build in a clean folder. A replica with a new disk never caught up, and a restored
backup never came up. A workflow that had once merged into the state made each leader panic.

**Cause.** A state's data stays for good, but the runtime took every table id in stored data to be one of its own program's. Validation dropped the chunks of a snapshot
that had another, and `known_table` panicked. Going through its callers found more: a pending step, a hold's settlement, the claims of a suspended fold, the probes and
audits after a forced recovery, a key in doubt, and the promotion of reservations.

**Options.** Keeping each retired state's role and kind would leave every path as it is. But a `retired` line has only a name, and a folder's clauses about the state are replaced by
its retirement, so existing clusters have that nowhere. Giving a pending step the outcome `Done` is wrong: `--keep` can bring the version back, and it would then read a state without its own write.

**Fix.** A build that lacks a state keeps and copies its bytes unread, sends nothing about it, and invents no outcome. `leader/workflow/missing_states.rs` has the workflow's part.
A pending step on such a state, or the commit of a hold on it, awaits its version. Releases are skipped, so an operator can end a workflow that only holds something there.

**Attacked on paper.** A skipped release leaves units held with no owner, should the version come back. That can only make that version's remaining workflows find too few, so it stays.
Audits and lists of open takes must pass over such holds, or `resume` would fail for good. They do.

**Tests.** The six in `protocols/edits/missing_states.rs` all panicked before.

**Cost.** None on the request path. A workflow that was in the middle of a step on the state cannot be ended until its version is back, as in [bug 253](253-pending-fold-cannot-be-cancelled.md).
