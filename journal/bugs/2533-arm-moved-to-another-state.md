# 2533: an arm that moved to another state counted twice

**Found** by an independent test: `edits/arm_moved_to_another_state_counts_twice`.

**Seen.** Two arms had the same merge, and an edit sent one of them to another counter. A sale of 500 and its repeat made 1,000.

**Cause.** One test compared effects as sets, so the other arm's merge stood in for the one that had gone. Another had the ways, but let a different version be the greater for each state.

**Fix.** `proof.rs` replaces five such tests. Effects match only on the same way, and each pair of unmatched ones must be of a kind that is known to be harmless.

**Test.** `the_same_merge_in_another_arm_does_not_stand_in_for_one_that_has_moved` and `a_test_after_a_once_counts_if_a_merge_before_it_is_new`, which failed before.

**Cost.** An edit that both adds a merge before a `once` and changes what follows it needs consent, or two edits.
