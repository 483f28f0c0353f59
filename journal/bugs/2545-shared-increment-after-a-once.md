# 2545: an increment that several workflows make could still change after a `once`

**Found** by an independent test, as other cases of 2534.

**Seen.** One payment, reported before and after an edit by two workflows, counted twice. The edit moved a threshold that chose between two amounts, or doubled the amount after two `once`s of one request. Moving such an increment to another counter was accepted too.

**Cause.** After a `once`, only an increment with no like in the other version was examined. And two merges of one request never counted as sharing one.

**Fix.** A merge shares an increment with any that does not follow the same `once`. Two unmatched increments that are both shared need consent, unless a version makes one whenever it makes the other, an unchanged test parts them, or no version reads both counters.

**Test.** `a_test_after_a_once_may_not_choose_another_increment_that_several_workflows_make`, `two_onces_of_one_request_share_an_increment` and `a_shared_increment_moves_only_to_a_counter_that_is_not_read_with_the_first`. They were not run without the fix; the tester's script was.

**Wrong guess.** The first form lacked the exception for an unchanged test, and refused a new `wait` before two arms. The test of generated programs showed that.

## Elements
**Seen.** An element of a set could still change after a `once`. If two workflows made it, the set got both forms, and a rule counted both. The fuzzer found that at seed 300381.

**Cause.** Only a request's own increment had its parts worked out, so one that a rule derived passed for that of one workflow.

**Fix.** `parts.rs` follows the parts of the `once` into an element or a map's key, and from there through each rule. A derived increment is shared unless it has them all, and nothing but that `once` feeds its rule.
An element is itself treated as an increment if a version counts or adds up its state anywhere (`counted.rs`). Any other element changes as freely as before.

**Test.** `an_element_that_several_workflows_make_and_a_rule_counts_does_not_change`, which was expected to fail, and `an_element_that_several_workflows_make_changes_freely_only_if_no_request_counts_it`.

**Cost.** If two requests feed one rule, a change to either's element that reaches a counter needs consent, even if their elements differ.

**Choice.** A new `count` matters only against the version that is served, or a new read would need consent for an edit that served long ago. The first form left it out there too, which an independent test found. A new rule does matter, since what it derives is stored.
