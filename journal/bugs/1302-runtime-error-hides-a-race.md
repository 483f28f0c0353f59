# 1302: a runtime error hid a race from the checker

**Found** by independent testing of the documents' warnings: `defaults/runtime_error_hides_a_race_from_the_checker`.

**Seen.** `let fee = 1000 / (places - count(so_far))` before a merge admitted whoever came first, with no mark.

**Cause.** Only rules were searched for arithmetic that can fail because of what has arrived.

**Fix.** Requests are searched too. A divisor must be known not to be zero if it moves, or if a moving value decides whether it is reached. A request is exempt from the point at which only a `reply so far` can follow. A version that has served still builds, with a warning.

Any growing sum can overflow, so to reject that would reject `until a + b >= 10`. An overflow counts only if the program's literals bring it within reach of numbers up to 64.

**Test.** `a_runtime_error_may_not_tell_what_has_arrived`, which failed before.

**Cost.** Such a program must test its divisor, or mark its read.

**Still outside the analysis.** An overflow that needs a huge parameter or stored number, a negative amount among growing facts, and the budget.
