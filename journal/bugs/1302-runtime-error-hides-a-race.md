# 1302: a runtime error hid a race from the checker

**Found** by independent testing of the documents' warnings: `defaults/runtime_error_hides_a_race_from_the_checker`.

**Seen.** `let fee = 1000 / (places - count(so_far))` before a merge admitted whoever came first, with no mark.

**Cause.** Only rules were searched for arithmetic that can fail because of what has arrived.

**Fix.** Requests are searched too. A divisor must be known not to be zero if it moves, or if a moving value decides whether it is reached. A request is exempt from the point at which only a `reply so far` can follow. A version that has served still builds, with a warning.

Any growing sum can overflow, so to reject that would reject `until a + b >= 10`. An overflow counts only if the program's literals bring it within reach of numbers up to 64.

**Test.** `a_runtime_error_may_not_tell_what_has_arrived`, which failed before.

**Cost.** Such a program must test its divisor, or mark its read.

**Amounts.** A rule that an amount which a moving value lets through must be known, or declared, not to be negative was built and undone. Independent testing found safe programs of 0.4.0 that it rejected:
a product of ranged fields, an amount that an earlier `if` had tested, and a field from a read of several keys. Mending those would still reject an amount that another request tests before it stores it. That needs an analysis of all that each state can hold.

**Still open.** An overflow that needs a huge parameter or stored number, a negative amount among growing facts, and the budget.
No check can remove the first or the last and keep the language: two counters can always overflow their sum, and any loop over a key with no `limit` can pass any finite budget.
To saturate would change what running programs compute, and their workflows' replays. No further fix was tried. The three tests in `any_order/runtime_errors.rs` are expected to fail.
