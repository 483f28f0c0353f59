# A forced recovery assumes the worst

## The problem
Six known faults had one shape. A forced recovery, or a step after it, guessed that things were well where it could not know.

| Fault | The guess |
| --- | --- |
| K55 ([236](bugs/236-replaced-disk-passes-for-intact.md), [1344](bugs/1344-replaced-replica-that-ran-on-passes-for-intact.md)) | A survivor that has kept running has every decision of an operator's. |
| K56 ([235](bugs/235-smaller-part-of-a-snapshot-is-kept.md)) | Any log is worth more than any partial copy. |
| [1902](bugs/1902-old-recovery-is-not-held.md) | A replica of format 18 whose log shows no recovery has had none. |
| [433](bugs/433-new-disk-forgets-a-bare-secrets-address.md) | The first pair of a key and an address that a recovered group sees is right. |
| [1602](bugs/1602-recut-hides-a-forgotten-take.md) | An heir can list whatever its source did. |
| [1904](bugs/1904-barred-transfer-keeps-its-credit.md)'s lead | A cluster that was once restored has had no other recovery. |

## The rule
Where a node cannot know, it waits and says so. Each bug's file has its own case. This one has the two decisions that they share.

## No survivor is trusted
Every forced recovery logs `ForcedFromOldData`, so no workflow from before it makes a call. The operator runs `reconcile calls` and `reconcile answers`, as after a restore.

| Option | Outcome |
| --- | --- |
| Ask witnesses whether the survivor was replaced | Built earlier (1344), and kept, since it exposes most such replicas. A replica that is cut off from all of them has the same inputs either way. |
| Trust no survivor | Chosen. Three flags, a field of the heartbeat and 70 lines of the simulator's guess at who is intact are gone. |
| Also halt the calls from before an *earlier* release's recovery | It would delete the probe before a retry, and the rule of rivals. But all eight fixtures `recovered` have such calls in flight, and stored data must open with its workflows going on. The earlier release had retried them already, so to halt them now saves nothing, except for a workflow that has waited at a threshold throughout. |

So the code that retries an inherited call stays, for that data alone. `Bug::TrustSurvivor` makes such a recovery in tests, and `trusted_survivors.rs` runs the earlier tests under it with their assertions as they were.

The first attempt, in 236, broke 11 tests, and was taken out for that. This time it broke 24 of 1,165, each of which expected a retry.

**Cost.** After any forced recovery, each call in flight waits for the quiet time of five minutes and for an operator, and keeps its holds meanwhile. So does the later call of a workflow that was only waiting.

## A founding says why it was made
`Founding::has_intact_data` had no reader left. Its byte is now `FoundingKind`, whose first two variants are encoded as `false` and `true` were, so no stored byte changes.

- `Restore` marks the foundings of `restore finish` and of `up`. `reconcile abandon` needs every shard to have one. A second recovery while the restore is still held keeps the mark, and a merge keeps it only if all sources have it.
- The old `true` turned out to be evidence. Only a forced recovery could set it, and every replica has it, with or without a log. That closes most of 1902.

The first plan was to note the restore's foundings in the cluster file. A command that died between the founding and the note would have left a restore that could never use `abandon`, and a copy of the file would lack the note.

## Attacks on paper
| Case | What happens |
| --- | --- |
| A delegate founds its group after an upgrade, under a founding of 0.5.0 | It logs `ForcedFromOldData` too, which only halts more. |
| A partial copy begins between the command's look and the founding | Its source is a running replica, which takes part in the founding, and has all of it. |
| A replica of format 18 restarts before it has a log | It has recorded nothing, and still does not know. |
| It gets its log after `resume` | It is held until the next heartbeat of a peer, which ends that. |
| A restored cluster of 0.5.0 is upgraded before it is reconciled | Its foundings have no kind, so `abandon` refuses. `cancel` works. |
