# Changes to tests, with the last wrong answers

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| The audit's rule `reason` | `payment_declined` may rest on an operator's refusal of a call that the provider never had. The ledger now has such a look-up, as `never_came` | P310 demands that such a call is not sent. The refusal must come before the answer, and after a forced recovery of checkouts during that checkout, and no call may ever arrive. Any other answer after it is a finding. The seeded violations `unsent_with_no_recovery` and `declined_by_nobody` must be found |
| The audit's rule `form` | A checkout may get 500 `lost` if its role was forced to recover between its first attempt and its first answer | P312 demands it, for [a log that no survivor can judge](lost-answers.md#the-audits-two-checkouts). It is still a finding if an answer had been told, if the provider was called, or with no recovery. The seeded violations `lost_with_no_recovery` and `lost_after_a_call` must be found. No scene's timing changed |
| `a_shard_that_has_lost_only_its_anchors_…` | It demands the last answer, where it demanded 500 | It is stricter |
| `a_workflow_of_an_earlier_release_reads_…` | It demands that the greater value wins, where it demanded that no read is made | That read's absence was the bug. What it protected, the replay of a journal with no such read, is `a_journal_whose_merge_made_no_read_…` |
| `only_a_rule_or_a_request_that_stores_…` | A rule's target is no longer among the states that are misread | The rule now reads it, which three tests in `former_tags.rs` check |
| `swapping_two_keys_…` | It waits until `status` lists both calls, where it looked once | A stall of the disk leaves the group with no leader, and so with no list. A call that was resolved never returns to the list, so the wait hides none. Each look must also say that the cluster is not healthy, which is new |
| `Fleet::await_health`, and the start of each test in `machines.rs` | After its minute, a cluster passes if it is ready, its only problem is `disk_slow`, and a sync of the test's own in the last 15 s took over 40 ms | `status` must fail on a slow disk, so the old wait demanded a false answer. Any other problem still fails, and so does a `disk_slow` that the test's own syncs do not bear out. The limit is the same |
