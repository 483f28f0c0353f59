# 2532: a rule in place of a merge doubled a total, with no request

**Found** by an independent test: `edits/rule_in_place_of_a_merge_doubles_the_total`.

**Seen.** A merge `by id` gave way to a rule `by gift`, over a set that the request had always filled. 1,000 became 2,000.

**Cause.** The fix of [bug 1304](1304-repeat-counts-through-a-new-rule.md) credits the old version with what new rules derive. That is right for a repeat, but nothing asked whether the derivation itself does harm.

**Fix.** `stored.rs` asks that, of every version that has served. If a new rule derives something new from what a version has stored, and that version had a merge into the same place which is now lost, the edit is refused. A `once` and consent have no say.

**Test.** `a_rule_in_place_of_a_merge_derives_the_very_facts_that_are_stored` and `a_rule_is_judged_against_a_merge_that_an_earlier_edit_has_removed`, which failed before.

**Cost.** The compiler cannot tell whether another request's removed merge counted the same things. So such a counter takes no new rule over an old state, and a new counter must be derived.
