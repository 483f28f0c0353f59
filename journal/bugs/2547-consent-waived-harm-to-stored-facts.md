# 2547: consent to repeats still waived three harms to stored facts

**Found** by an independent test.

**Seen.** With `--accept-repeats` and no repeat, sales were lost when constants moved as a function's arguments, or parts changed places in its body. A total doubled when a rule replaced the merge of another request, which gained a different one.

**Cause.** The automaton of an identity did not bind a call's arguments, and the search for parts did not enter a function. A changed merge counted as lost only in the rule's own request.

**Fix.** Both work on the identity with its calls and `let`s written out (`inlining.rs`), and a constant number in a text has its digits. Against the served version, a changed increment of any request counts as lost.

**Test.** `a_function_hides_no_constants_and_no_order_of_parts` and `a_rule_does_not_replace_the_merge_of_another_request_that_has_changed`. They were not run without the fix; the tester's script was.

**Cost.** An edit can no longer change an increment and add an unrelated rule into the same counter. That takes two edits.

**Left,** with tests that are expected to fail: constants in arithmetic (`arithmetic_hides_no_constants`), and a rule that comes an edit after the merge has changed (`a_rule_does_not_replace_a_merge_that_an_earlier_edit_has_changed`). To refuse the second would shut every rule out of a counter whose amount has ever changed.
