# 1300: safe edits needed `--accept-repeats`, or were refused

**Found** by independent testing of the fixes for bugs [1002](1002-same-bytes-other-effects.md) and [1004](1004-stored-numbers-go-to-others.md).

**Seen.** These needed consent: `if (z ?? 0) < 0` before a merge, where `z` is a new `Option`; and a new last variant that a test before a merge matches. No consent passed a `once` that was added last with the same steps as the old one.

**Cause.** Digests saw through `== none` and little else, and had every arm of a `match`. Of two `once`s that were equally like the old one, the added one was taken for it.

**Fix.** Tests are decided from literals and from the old version's ranges. A `match` on a parameter is digested by the variants that the old version accepted. A `once` that keeps its place, its steps and its answer is the old one.

**Test.** `a_new_step_that_no_repeat_can_fail_needs_none`, `a_new_variant_or_a_new_arm_of_an_old_step_needs_none` and `no_once_is_given_the_answers_of_another`. All failed before.

**Wrong guess.** That the digests of new variants could be kept in a set. A digest has no type, so an old variant of another enum passed for one.
