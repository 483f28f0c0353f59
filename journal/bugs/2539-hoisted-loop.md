# 2539: a loop that a `let` hoisted was taken for another

**Found** by an independent test: `language/edit_that_hoists_a_loop_merges_twice`.

**Seen.** `[line.sku for other in lines]`, inside `for line in lines`, was mended by a `let` before that loop. An order and its repeat left two elements.

**Cause.** A loop's variable is named by its depth. A `let`'s digest is made at one depth and used at another, where the name means the outer loop's variable. A rule's loops began again at depth 0, with the same effect.

**Fix.** A loop's digest says which depth it binds, and a rule goes on from the depth of the merge that feeds it. Stored digests are as they were.

**Test.** `a_loop_that_a_let_hoists_keeps_its_own_variable`, which failed before.
