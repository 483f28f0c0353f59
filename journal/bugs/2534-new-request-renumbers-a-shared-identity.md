# 2534: a new request made two others count twice

**Found** by an independent test: `edits/new_request_makes_two_others_count_twice`.

**Seen.** Two requests reported each payment under one identity. A third request with another type of identity gave them all numbers, and 1,000 became 1,500.

**Cause.** Whether only one workflow can make an increment was decided within its request.

**Fix.** If two requests or rules can make one increment, its type and number may not change, whatever is accepted. Any other change to such a merge needs consent, even after a `once`.

**Test.** `an_increment_that_two_requests_make_keeps_its_bytes` and `a_merge_after_a_once_changes_freely_only_if_no_other_workflow_can_make_it`, which failed before.
