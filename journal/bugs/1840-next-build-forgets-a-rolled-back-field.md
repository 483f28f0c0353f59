# 1840: after a rollback, the next upgrade's first pass counted a repeat twice

**Found** by independent testing of edits.

**Seen.** Version 2 counted `rounded ?? cents`, took a gift, and was rolled back. The gift's repeats got 503. Version 3 moved the path. In its first pass version 1 ran a repeat, and 105 read as 205.

**Cause.** A gateway refused only what the newest version of its build reads more of.

**Fix.** `upgrade` lists the served version again after those that were rolled back to it, as in 3, 1, 2, 1. A gateway that serves it also refuses what those between read more of. Nodes report that list, so a rollback or a resumed upgrade builds it again.

**Test.** `the_next_build_still_refuses_what_only_a_rolled_back_version_understood`.

**Cost.** That one build compiles the served version twice, and carries every version that was rolled back to it.

**Rejected on paper.** Asking every carried version would give 503 to clients that still send a parameter which was removed long ago. Asking for consent would hold back the edit that closes a route after its rollback.

**By hand, and in a restore.** `becalm build` listed each version once, so a restore dropped that form, and a build by hand never had it. One function now gives it to every build:

- A version that `--keep`, `--carry` or a restored folder lists twice stays so.
- A folder notes which versions were built to follow the one that `--keep` names first. If that one is kept again, any of them may have been rolled back, so it is listed again after them.

The tests are `a_build_by_hand_remembers_a_rollback`, the two after it, and `a_restore_carries_a_version_again_…`. Each failed without its part. The cost is that a second build for one served version compiles that version twice.

**Left.** A build by hand judges the edit against such a version only if `--keep` names it. Its folder cannot tell a version that was rolled back from a draft that never ran.
To judge both was dropped on paper: each corrected draft would need `--accept-repeats`, which waives the check against the served version too. `a_build_by_hand_judges_a_version_that_may_…` is expected to fail.

## Closed in 0.6.0
By [one rule](../served-once.md), which replaces the mechanisms above. The nodes know which versions were rolled back, and object to a build that does not keep them. The tests are `a_build_by_hand_goes_out_only_if_it_keeps_…` and, on real processes, `a_build_by_hand_that_forgets_a_rolled_back_version_…`.
