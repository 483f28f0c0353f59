# 1222: a new merge with a `full` arm refuses a counted repeat

**Open.** It was found by independent testing of the fixes of values and edits. [Its test](../../verify/bugs/values/new_full_arm_refuses_a_counted_repeat.py) is expected to fail.

**Promise.** edits.md, Repeats: an edit that could "refuse it after it has taken effect" needs consent.

**Seen.** A merge with `else full => error 413` is put before an increment, with no option. The repeat of a counted gift gets 413. Under either version alone, 413 means that nothing was counted.

**Cause.** `crates/compiler/edits/src/repeats.rs:253` counts a step before a merge only if its arms have effects.

**How bad.** Low to medium: a client that believes the 413 gives again under a new id. The same step before a `once` needs consent.

**901701b5.** It accepts the edit too.
