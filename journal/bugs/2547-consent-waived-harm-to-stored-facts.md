# 2547: consent to repeats still waived three harms to stored facts

**Found** by an independent test.

**Seen.** With `--accept-repeats` and no repeat, sales were lost when constants moved as a function's arguments, or parts changed places in its body. A total doubled when a rule replaced the merge of another request, which gained a different one.

**Cause.** The automaton of an identity did not bind a call's arguments, and the search for parts did not enter a function. A changed merge counted as lost only in the rule's own request.

**Fix.** Both work on the identity with its calls and `let`s written out (`inlining.rs`), and a constant number in a text has its digits. Against the served version, a changed increment of any request counts as lost.

**Test.** `a_function_hides_no_constants_and_no_order_of_parts` and `a_rule_does_not_replace_the_merge_of_another_request_that_has_changed`. They were not run without the fix; the tester's script was.

**Cost.** An edit can no longer change an increment and add an unrelated rule into the same counter. That takes two edits.

## Three more
| Consent let this through | Now |
| --- | --- |
| Constants that move within arithmetic, or `id + 1` for `id` | An identity keeps the *form* of its arithmetic (`forms.rs`), unless its bytes are new or it has all of its `once` |
| A rule that comes an edit after the merge has changed | Against an earlier version, a merge counts as lost if its request no longer has its identity, or if the rule now has its amount and the request does not |
| A new amount in an increment that two requests make | It is refused if both had the same form of amount and of identity, with the same names in it, and the other request stays. Without the names, any two of `merge 1 … by` a number would be taken to share |

**Test.** `arithmetic_hides_no_constants` and `a_rule_does_not_replace_a_merge_that_an_earlier_edit_has_changed`, which were expected to fail, and `an_increment_that_two_requests_make_keeps_its_amount`.
Older tests had used such edits as ones that consent waives. Eight now change an amount in place of `id + 1`, and in one the second request has another form of amount.

**Cost.** `10 * id + 1` cannot become `10 * id + 3`, though the two never meet. To allow that needs congruences in the automaton of bytes, and its way out is a new state.

**Wrong guess.** That refusing the second would shut every rule out of a counter whose amount has ever changed. It need not, if the merge keeps its identity and the rule has another amount.

An independent test got five more past the first `forms.rs`: operands that change places, an added arm that has arithmetic, a text whose letters change while its bytes can meet the old ones, and two through other built-in functions. Forms now go through every function, and each pair of parts is compared if its own bytes can meet.
