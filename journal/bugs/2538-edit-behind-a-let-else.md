# 2538: an edit behind `let … else` was not compared

**Found** by an independent test: `language/edit_behind_a_let_else_counts_twice`.

**Seen.** A flow was given an enum's first variant, and tested for its third. In that arm `cents` became `2 * cents`, and a gift of 5 with its repeat made 15.

**Cause.** Any enum's first variant had the digest of `none`, and a shortcut for options took only the pattern of variant 1 to divert it.

**Fix.** The variant of each constant is recorded, and `let … else`, `match` and `==` all decide by that.

**Test.** `an_arm_that_a_constant_variant_takes_is_compared`, which failed before.
