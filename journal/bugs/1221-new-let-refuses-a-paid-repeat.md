# 1221: a new `let` before a `once` refused a paid repeat

**Found** by independent testing of the fix for [bug 1002](1002-same-bytes-other-effects.md): `values/new_let_refuses_a_paid_repeat`.

**Seen.** `let part = cents / parts` was added before a `once`, with no option. The repeat of a request that had been charged got 422.

**Cause.** A step counted as a test only if it had arms or waited. A runtime error ends an event too.

**Fix.** Each operation on the way to an effect that can fail counts as a test: a division, an overflow, and an amount that can be negative. The old ranges of the parameters say which can, so `cents * 2` needs no consent if `cents` had a range.

**Test.** `a_new_step_that_can_refuse_a_repeat_needs_consent`. Nine of its steps that can fail were accepted before.

**Cost.** Such edits need `--accept-repeats`. An overflow in the value of a `Max` that the request merged into before still needs none.
