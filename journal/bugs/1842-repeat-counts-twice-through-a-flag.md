# 1842: a repeat counted twice, through a rule that watches a `Flag`

**Found** by independent testing of the fix for [bug 1304](1304-repeat-counts-through-a-new-rule.md).

**Seen.** A rule counted each flag of a map. An edit set the flag under `email` in place of `user`, and needed no consent. A repeat was counted twice.

**Cause.** A `Max`, a `Min` or a `Flag` takes no harm from another value, so its merge has the digest 0. `follow_rules` handed that on to the increments and elements that rules derive.

**Fix.** Those are digested by the fact that the rule makes, from the key and the entries that the request merged into. The merged value and the rule's tests are left out, since they decide only whether the fact is made.

**Test.** `a_flag_needs_consent_to_move_and_so_does_what_a_rule_makes_of_it`.

**Two paths.** Independent testing of this fix found that each rule was followed only for the first facts that reached it, so the order of two rules decided whether consent was needed. Each path is now followed, up to 64 to one rule. Beyond those the hole remains. The test's new case failed before.
