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

**Amounts, again.** That analysis is now `growth/amounts.rs`. It follows an amount back through variables, functions and every merge into the states that it came from, to literals, tests and the ranges of inputs.
So it accepts the four kinds of safe program above, and believes no range of a stored number. It knows only its own version: a negative number that an earlier text stored still gives 422.
The test is `a_negative_amount_may_not_tell_what_has_arrived`, and `any_order` leaves out the guard of one amount in four.

**Overflow and the budget are limits.** A machine is finite, and a key with no `limit` is not. So for any width of number and any budget, some facts make `a + b` or a loop over a key fail, and fewer facts do not.
A system can then give a wrong value, or refuse. Wider numbers move the point, and unbounded ones turn an overflow into an overrun of memory. A checker could only reject every sum of counters and every loop over a set, that is, the language.
Becalm refuses, with 422 `out_of_range`, and the step has no effect. After a lasting effect it says [that instead](../../docs/language.md#a-runtime-error-after-a-lasting-effect). The two tests in `any_order/runtime_errors.rs` check the refusal.
