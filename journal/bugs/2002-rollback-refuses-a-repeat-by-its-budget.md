# 2002: after a rollback, the repeat of a paid request got 422

**Found** by independent testing of edits. An edit added a program's first `limit`. An order spent 12 MiB before its `once`, and was charged. Then the edit was rolled back.

**Cause.** The gateway ran the repeat with the older version's budget of 8 MiB, so it never came to its `once`. A gateway that lagged in a rollout would have done the same.

**Fix.** While a newer version in the build has a larger budget, a request that overruns the served one's at the gateway gets 503, or 504 if it has written.
That is what any request gets which only a newer version understands. The next edit has the larger budget, unless it retires that state: see [2001](2001-retired-limit-lowers-the-budget.md).

**Test.** `a_request_is_not_refused_for_its_cost_while_a_newer_version_may_have_afforded_it` failed before.

**Cost.** Until then, a request that no version can afford gets 503 too, and not 422.

**Rejected.** To give the carried versions the newest one's budget. While binaries are being replaced, two gateways of one version would then disagree.
