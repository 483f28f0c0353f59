# 1221: a new `let` before a `once` refuses a paid repeat

**Open.** It was found by independent testing of the fixes of values and edits. [Its test](../../verify/bugs/values/new_let_refuses_a_paid_repeat.py) is expected to fail.

**Promise.** P7, P27; edits.md, Repeats.

**Seen.** `let part = cents / parts` is added before a `once`, with no option. The repeat of a request that was charged and got 200 gets 422.

**Cause.** `crates/compiler/edits/src/repeats.rs:252` counts a step as a guard only if it has arms or waits. Arithmetic that can fail ends an event too.

**How bad.** Low to medium: a refusal after a charge, for the requests that make the new expression fail.

**901701b5.** It accepts the edit too.
