# 1304: a repeat counted twice, once by itself and once through a new rule

**Found** by independent testing of the fix for [bug 1002](1002-same-bytes-other-effects.md): `clients/repeat_counts_twice_through_a_new_rule`.

**Seen.** An edit counted gifts in a new `Counter`, `by id`, and added a rule that copied the old ones there, `by gift`. It needed no consent, and a repeated gift of 100 read as 200.

**Cause.** The check of edits did not follow rules, so it saw one merge removed and another added.

**Fix.** The effects of both versions include what the new version's rules derive from their merges. A rule that goes through a set is digested for the merged element, so the migration needs no consent if both ways make the same fact.

**Test.** `a_merge_and_a_rule_take_each_others_place_only_if_they_make_the_same_fact`, which failed before.
