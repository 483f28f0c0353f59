# 2708. A failure that would pass ended live reads

Two independent tests found it. After 15 s without a majority, Chromium had closed an `EventSource` for good. And one write to a key of 1 MB ended most of its 400 watchers with "overloaded".

**Cause.** Any error ended a stream, and one that came first was an ordinary response. A browser connects again after a stream ends, and never after a status but 200.

**Fix.** After 503 or 504 a live request rests and runs again, for 8 s. If the failure lasts, it is a `problem` event, even if it comes first. So is an overloaded gateway's refusal, and so are the written HAProxy's own 502, 503 and 504. A drain still ends its streams at once.

A gateway with no room for another stream still answers 503, as P523 promises. The manual has the loop that a page needs for that, and for other proxies.

**Test.** `a_failure_that_may_pass_is_told_only_if_it_lasts_…`, and `a_live_read_that_finds_no_gateway_…` in `balancer`.

**Cost.** A client hears of an outage 8 s later, and must look at the first event where it used to look at the status. Watchers of one key [still share no read](2713-watchers-of-a-large-key-hear-late.md).
