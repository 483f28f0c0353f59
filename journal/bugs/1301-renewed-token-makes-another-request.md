# 1301: a renewed token made a repeat another request

**Found** by independent testing of clients: `clients/renewed_token_makes_a_repeat_another_request`.

**Seen.** A user's `email` and `plan` changed between three requests and their repeats. One was charged twice, one counted 30 points for 20, and one got 403 after its charge.

**Cause.** The checker took every claim for a field that a retry keeps.

**Fix.** It walks each request once more, and treats every claim but `sub` as it treats a setting. `ordered "reason"` after a claim allows any use of it. A version that has served still builds, with a warning.

A claim may still refuse a request that has no `once` and counts nothing, as the manual's own example does. An expired token does the same, and to send such a request anew is harmless.

**Test.** `a_claim_that_a_newer_token_may_change_…`, which failed before.

**Cost.** A program that has such a claim in a key, a fact, or a test before a `once` must mark it at its next edit.

**Waits and errors.** Independent testing of tokens found that an unmarked claim could still keep a paid request's repeat from its answer: with 504 through a wait before the `once`, and with 422 through a divisor. Only steps with arms were forks.
A wait that such a claim decides is now one too, and the test's new cases failed before that.

**Divisors, and a setting in a wait.** The walks for unmarked settings and claims now search each step before `once` for runtime errors again, as if those values moved. So the same tests against zero count, and now those of a setting too.
Such a step, or a wait that a setting decides, may not lie on the way to a `once` or a counter. A setting's error may not lie on the way to any merge, as its switches may not. A version that has served still builds, with a warning.
`nor_does_it_keep_a_repeat_…`, `a_setting_does_not_keep_a_repeat_…` and `nor_does_it_by_a_wait` failed before. At its next edit, such a program must put its `once` first, give the divisor a range without zero, or add a mark.

To make such a wait a fork, as a claim's is, was dropped. That would reject a vote that is counted and then waits for a quorum which is a setting, and the reference allows that.

**A program that has served** fails `status` until it is mended, as in [1211](1211-expired-answer-says-that-a-paid-request-stopped-short.md#a-program-that-has-served).
