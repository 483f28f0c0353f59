# 2546: harmless edits were refused, whatever the operator accepted

**Found** by an independent test of the new judge. Release 0.6.0 accepted all four.

| Edit | Cause | Fix |
| --- | --- | --- |
| A merge moves to another request | That passed for taking over constants | The rule of [2544](2544-constants-that-move.md) tells the two apart |
| A request with no `once` is renamed, and a new route gets its name | Requests were paired only by name | They are paired by route too |
| A request gets a new name and path, and a rule is added on the same state | Its merge passed for one that the rule replaces | A merge that another request has gained is not lost |
| A request is retired, and its counter is left with one type of identity | That type loses its number | Still refused, with an error that says why and what to write |

The last is not harmless. A stored `(1, "x")` has the bytes of the new text `"\tx"`, and ids come from clients. A merge `by { refund: id } if false` keeps the type, and then the edit needs no option.

**Test.** `a_merge_may_move_to_another_request_and_a_request_may_give_its_name_to_a_new_route`, `a_rule_does_not_replace_the_merge_of_another_request_that_has_changed` and `a_retired_request_leaves_its_type_of_identity_to_a_merge_that_is_never_made`. They were not run without the fix; the tester's script was.
