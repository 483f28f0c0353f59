# 2030: a change of release forgot a rollback, and a repeat counted twice

**Found** by [independent testing](../testers-0.6.0-edits.md) of [the list of served versions](../served-once.md), before 0.6.0 was released.

**Seen.** Under 0.5.0, version 2 counted `rounded ?? cents`, and was rolled back. Its gift's repeat got 503. The cluster then got this release by the manual, with the program that was running:
`build v1.calm --carry v2.calm`. The repeat got 200, and 105 read as 205. So it did after two rollbacks, with `build v3.calm --carry v1.calm --carry v2.calm`.

**Cause.** The list began with what the order of the build implied, and an operator's `--carry` implies nothing. Only the newest version, or one between two copies of another, counted as rolled back.

**Fix.** The first node to list a version also lists those that 0.5.0 had served after it.

- The last rollback is in the cluster's guards: `successor of` goes one way only.
- Once a further edit was built, those guards go both ways, as they do after an undoing. Then the file `rolled-back` tells, in the folder that `--history` names.
- That file also names versions that were rolled back to an earlier one than is served now. So it counts only where the guards agree.

**Tests.** `what_release_0_5_had_rolled_back_is_listed_…` and `a_build_takes_over_the_rollbacks_…`.

**Left.** Releases before 0.5.0 left no trace of a rollback in the data. So the manual says to build the edit that was rolled back: from 0.4.0 that gave 503, and the other order still gave 205. A version that 0.5.0 rolled back before a later rollback is known only from `--history` or a backup.

## Where the data has no trace
The order of `--carry` was still a guess, and it was the unsafe one. Now the nodes take the safe one, and ask.

1. A build with `--carry` notes each pair of versions whose order matters. The carried one must be able to follow the served one, must understand some request that the served one does not, and the step back must have a hazard for that request. An ordinary edit adds fields, so it has no such pair.
2. The first node to list a version lists the other of such a pair after it, as if it had been rolled back, unless the guards of 0.5.0 go one way and say otherwise. It marks that place as a guess. So gateways refuse its requests, and later edits are judged against it, by the code that does so for any rollback.
3. `status` fails while such a guess is after the served version. `--rolled-back` confirms it, and `--replaced` moves the version to the place 0. Each is a guard, so one node's build is enough. If both are given, the safer counts. Neither moves a version whose place was known.
4. If the guards of 0.5.0 show a rollback from a version that the build does not carry, nothing is served, since its routes are not known. A version from which some chain of edits leads back to the served text does not count.

A gateway that has no guards yet refuses by rule 2 as well. Before, one whose newest version was served took such a repeat in the moment before it heard from a replica.

| Option | Why not |
| --- | --- |
| `build` refuses such a pair | It cannot see the guards, so it would stop every upgrade after an edit with `--accept-repeats`, even from 0.5.0 |
| Every carried version counts as later | A route that an ordinary edit had removed would get 503, and not 404 |
| Keep the doubt in the build, and not in the guards | The next build would forget it |

**Tests.** `a_carried_version_that_the_data_does_not_place_…` on real processes, `the_place_of_a_carried_version_…`, and two in `serving.rs`.

**The limit.** If 0.4.0 or earlier rolled an edit back, and the new build is not given its text at all, the nodes have the same data and the same binaries as those of a cluster that never had that edit. They could only refuse every first start.
The edit declared nothing, or the data would refuse the build. The manual says to carry what the nodes carry, and each replica warns as it upgrades such data.

## A build that omits the edit
An independent reading put that limit back among the wrong answers. It was not run.

It is true that the data cannot show such a rollback. But the row of a limit needs two more things.

- **That no system could do better.** Nodes that open data of format 21 or earlier could wait for the operator's word that no version is missing. They do just that for an unplaced version, and `status` does for a recovery under 0.1.0.
- **That it is said loudly.** It is one line in each replica's log, at one start, and `status` passes. A notice in a log was [not enough for bug 1902](../known-faults.md#the-limits-of-060).

Data of 0.5.0 has the gap too, with no warning. Let version 2 be rolled back, and then version 3, which carried it. The guards between 1 and 2 now go both ways, so rule 4 passes over 2.
A build of 1 that carries only 3, and has no `--history`, is served, and takes a repeat that only 2 understands.

### The fix
1. The first list is refused if the build lacks any version that followed the served one under 0.5.0. Where the guards lead back, `--replaced` settles it too. So rule 4 no longer passes over anything.
2. A version that is listed as rolled back before the list began gets a guard that says so. No guard names the routes on which it read more fields, so a later build that drops it is not served either. That was a third gap: only the first build was checked.
3. A replica that upgrades a folder of format 23 or earlier notes that in the same rename. Once it is informed, the note becomes a guard, and `status` fails. Guards have had `successor of` only since format 24.
4. [`--no-old-data`](../old-data.md) leaves the guard that ends this, so one node's build is enough. Until then each build that is no edit may add to the first list, since the operator may find the missing text only now.
5. `up` answers for its own folder. It never rolls back, and a restore gives it every version that the backup's nodes carried.

A cluster of 0.5.0 that made no edit has no such guard or note, and nor has a new one.

| Option | Why not |
| --- | --- |
| Serve nothing until the word is given | Every upgrade from 0.4.0 that missed a line of the changelog would be an outage, and hardly any has a rollback |
| Make the note a guard at once | A gateway that has any guard takes itself to be informed |
| Let `--no-old-data` settle a version that the guards name | The operator would not have seen its name |
| Take a text in `--history` for carried | Gateways cannot tell its requests |

**Tests.** Three in `serving.rs`. The fixtures of formats 18 to 23 start without the word, must fail `status`, and pass once their gateway has it. Those of later formats must not ask.

### The limit
Let version 2 be rolled back under 0.4.0, and let the new build have only version 1. The data and the binaries are then those of a cluster that never had version 2, and a repeat of its request is a valid request of version 1.
So no node can tell the two apart, and only the operator can. They are asked.

They are not asked if 0.5.0 has opened that data in between, and no edit has been served since. Its gateways left no guard for a version that they only carried, and its format is that of a cluster which never made an edit.
To ask there is to ask every user of 0.5.0. The manual says to carry what the nodes carry.
