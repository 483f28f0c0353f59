# 1301: a renewed token made a repeat another request

**Found** by independent testing of clients: `clients/renewed_token_makes_a_repeat_another_request`.

**Seen.** A user's `email` and `plan` changed between three requests and their repeats. One was charged twice, one counted 30 points for 20, and one got 403 after its charge.

**Cause.** The checker took every claim for a field that a retry keeps.

**Fix.** It walks each request once more, and treats every claim but `sub` as it treats a setting. `ordered "reason"` after a claim allows any use of it. A version that has served still builds, with a warning.

A claim may still refuse a request that has no `once` and counts nothing, as the manual's own example does. An expired token does the same, and to send such a request anew is harmless.

**Test.** `a_claim_that_a_newer_token_may_change_…`, which failed before.

**Cost.** A program that has such a claim in a key, a fact, or a test before a `once` must mark it at its next edit.

**Waits and errors.** Independent testing of tokens found that an unmarked claim could still keep a paid request's repeat from its answer: with 504 through a wait before the `once`, and with 422 through a divisor. Only steps with arms were forks.
A wait that such a claim decides is now one too, and the test's new cases failed before that. **The divisor is open,** and no fix was tried: it needs the tests against zero that `Failures` follows, or it would reject safe programs. An unmarked setting can do both, by reading.
