# Suspicions

Each of these was suspected, and has since been proved or dismissed.

| Suspicion | Verdict |
| --- | --- |
| After a target shard's forced recovery, rules never derive its facts again. | Proved: [95](95-derived-facts-lost-by-a-forced-recovery.md). |
| A call over HTTPS fails while the leader's clock is outside the certificate's dates. | Proved: [96](96-one-wrong-clock-stops-https-calls.md). |
| A resend enters its window as the newest, and may starve the others. | Proved: [98](98-resends-starve-a-window.md). |
| Folds' deduplication records are outside the account of memory. | Proved: [99](99-fold-records-hold-large-values.md). |
| [52](52-hanging-calls-use-up-ports.md) showed again under heavy load after its fix. | Dismissed: it was starvation of CPU, which that entry now shows. |
| A replay under a new build is charged by the new costs, and might take another path. | Dismissed: see below. |
| Just past the passing rate, some checkouts took 15 s over their retries. | Not measured again. A standing queue is served newest first by design, so in an overload a workflow's step can wait until the load falls. Each attempt is still answered in time. |

## A replay under a new build
- An edit that changes only what a workflow spends gives it a new version, and a workflow is replayed only by its own (`an_edit_that_changes_only_what_a_workflow_spends_…`, in `cli/tests/fingerprint.rs`).
  The size of the budget follows from the fingerprint.
- The optimiser's passes change nothing that is charged (`the_passes_only_add_schedules`).
- That leaves a release of Becalm that charges more under the same format, which CONTRIBUTING.md now forbids. Even then, a workflow that has paid takes no other path:
  it keeps its holds, gives no answer, is reported, and finishes once it fits again (`node/tests/protocols/costlier_replay.rs`).

## A fresh reading of the compiler
The checker, the emitter, the optimiser's passes and the fingerprint were read again, with the fixes of 5, 6, 8, 11 to 14 and 62. That found [97](97-two-closes-differ.md).
