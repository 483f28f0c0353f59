# 1943: `let none = tip else` needed `--accept-repeats`, although `tip` was new

**Found** by independent testing of clients.

**Cause.** Only an `if` was seen to be decided by an absent parameter.

**Fix.** A pattern on a value that is always `none` is decided too.

**Test.** A new case of `a_new_step_that_no_repeat_can_fail_needs_none`, which failed before. `same_bytes.rs` now writes both patterns.
