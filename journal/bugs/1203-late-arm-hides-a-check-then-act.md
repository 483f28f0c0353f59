# 1203: a `late` arm hid a check-then-act

**Found** twice, when the language and the manual were tried as a new user would: `language/late_arm_allows_check_then_act` and `manual/late_arm_hides_a_check_then_act`.

**Seen.** A request waited for a name to have an owner, and merged its own user in the `late` arm. Five users each won one name. The same test with `if` was rejected.

**Cause.** A step's arms were taken to depend on the step's operands, and not on what it read.

**Fix.** A path remembers the waits whose `late` arms it has taken. A merge there into that state, directly or through rules, is rejected. A version that has served still builds, with a warning.

An `unavailable` arm was proposed for the same rule. It says that replicas were away, and nothing of what they held, so a merge there acts on no check, and it stays accepted.

**Test.** `a_late_arm_may_not_merge_into_the_state_that_fell_short`, which failed before.

**Cost.** Such a program must use an `Ordered` state and `first`.
