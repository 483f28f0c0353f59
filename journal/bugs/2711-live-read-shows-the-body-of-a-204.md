# 2711. A live read showed the body of a 204

An independent test found it. `reply 204 { … }` has no body as a plain GET, but a stream sent that body as an event.

**Cause.** `Feed::tell` sent the JSON of any status below 300.

**Fix.** The event of a 204 or a 205 is `null`. To reject such a program would have stopped one that runs.

**Test.** `a_reply_whose_status_allows_no_body_is_null`.

**Cost.** None.
