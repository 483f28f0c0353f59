# 1840: after a rollback, the next upgrade's first pass counted a repeat twice

**Found** by independent testing of edits.

**Seen.** Version 2 counted `rounded ?? cents`, took a gift, and was rolled back. The gift's repeats got 503. Version 3 moved the path. In its first pass version 1 ran a repeat, and 105 read as 205.

**Cause.** A gateway refused only what the newest version of its build reads more of.

**Fix.** `upgrade` lists the served version again after those that were rolled back to it, as in 3, 1, 2, 1. A gateway that serves it also refuses what those between read more of. Nodes report that list, so a rollback or a resumed upgrade builds it again.

**Test.** `the_next_build_still_refuses_what_only_a_rolled_back_version_understood`.

**Cost.** That one build compiles the served version twice, and carries every version that was rolled back to it.

**Rejected on paper.** Asking every carried version would give 503 to clients that still send a parameter which was removed long ago. Asking for consent would hold back the edit that closes a route after its rollback.

**Left.** `becalm build`, by hand or in a restore, lists each version once, so it does not know what was rolled back.
