# 2545: an increment that several workflows make could still change after a `once`

**Found** by an independent test, as other cases of 2534.

**Seen.** One payment, reported before and after an edit by two workflows, counted twice. The edit moved a threshold that chose between two amounts, or doubled the amount after two `once`s of one request. Moving such an increment to another counter was accepted too.

**Cause.** After a `once`, only an increment with no like in the other version was examined. And two merges of one request never counted as sharing one.

**Fix.** A merge shares an increment with any that does not follow the same `once`. Two unmatched increments that are both shared need consent, unless a version makes one whenever it makes the other, an unchanged test parts them, or no version reads both counters.

**Test.** `a_test_after_a_once_may_not_choose_another_increment_that_several_workflows_make`, `two_onces_of_one_request_share_an_increment` and `a_shared_increment_moves_only_to_a_counter_that_is_not_read_with_the_first`. They were not run without the fix; the tester's script was.

**Wrong guess.** The first form lacked the exception for an unchanged test, and refused a new `wait` before two arms. The test of generated programs showed that.

**Left.** An element of a set may still change after a `once`, as the manual says. If two workflows make it, the set gets both forms, and a rule counts both. The fuzzer found that at seed 300381, and `an_element_that_several_workflows_make_and_a_rule_counts_does_not_change` is expected to fail. A fix needs what `parts.rs` knows of identities for elements too. Without that, every such edit of a watched set would need consent.
