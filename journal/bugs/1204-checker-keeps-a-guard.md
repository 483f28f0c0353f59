# 1204: the checker kept a merge's guard, and missed a race

**Found** when the manual was tried as a new user would: `manual/checker_keeps_a_guard_and_misses_a_race`.

**Seen.** In two programs with no mark, a lower bound fell from 0 to -500, and a final answer changed.

**Cause.** `counted_anyway` went through a merge's clauses again after the step's guards had been dropped. So `if n > 0` held for the next step, and dropping it there could put back the shape that a variable had in an arm.

**Fix.** `Growth::rounds` forgets its guards at once, and the walk asserts at each arm and after each step that none is left. The other callers drop theirs.

A build used to leave out, in silence, a carried version that the checker no longer accepted. Each such fix would so have stranded workflows. Carried versions are now not judged again.

**Test.** `the_guard_of_a_merge_says_nothing_about_later_steps`, which failed before.

**Cost.** Such a program must mark its read as `ordered`.
