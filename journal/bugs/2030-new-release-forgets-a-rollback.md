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
