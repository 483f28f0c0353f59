# 1222: a new merge with a `full` arm refused a counted repeat

**Found** by independent testing of the fix for [bug 1002](1002-same-bytes-other-effects.md): `values/new_full_arm_refuses_a_counted_repeat`.

**Seen.** A merge with `else full => error 413` was put before an increment, with no option. The repeat of a counted gift got 413.

**Cause.** A step before a merge counted as a test only if its arms had effects.

**Fix.** Any step with arms counts, unless the other version takes that very step on its way. So an old step may gain the `sealed` arm that sealing needs.

**Test.** `a_new_step_that_can_refuse_a_repeat_needs_consent`, which failed for this step before.

**Cost.** To add or remove such a step needs `--accept-repeats`.
