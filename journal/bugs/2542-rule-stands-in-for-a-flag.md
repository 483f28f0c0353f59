# 2542: any rule stood in for a direct merge into a flag

**Found** by the fuzzer of edits, in the first form of [the new judge](../proving-edits.md), once in about 150,000 edits.

**Seen.** A merge into a `Max`, which a rule turns into a flag at a threshold, gave way to a direct merge into that flag. A first try and its repeat left both, which neither version does.

**Cause.** What a rule derives from a `Max`, a `Min` or a `Flag` matched any merge into the same place. That was meant for a rule that copies a map of flags.

**Fix.** It matches only if each rule on the way just copies, and the two merges have the same tests and value.

**Test.** `a_flag_is_raised_directly_in_place_of_a_rule_only_if_that_copies`, which was written after the fix. The fuzzer's case failed before it.
