# 1843: edits that only added an `Option` needed `--accept-repeats`

**Found** by independent testing of the fix for [bug 1300](1300-safe-edits-needed-consent.md).

**Seen.** An unused `note: Option<Text>` in the records of a list needed consent. So did `cents + (tip ?? 0)`.

**Cause.** A loop and its variable were digested by the whole list, which has every field of its items. No digest saw through `+ 0`.

**Fix.** A loop over a list that the client sent, and its `count`, go by the list's place in the request. Each field of an item has its own digest. An operand that is always its operator's 0 or 1 is left out.

**Test.** `an_absent_option_in_a_list_or_a_sum_needs_none`.

**Sets, maps and options.** Their loops and counts, and the patterns of an option, went by all the fields of their records too. They now go by their place, and for a set or a map by the fields that decide its order. A field that is always absent decides nothing.
`so_does_one_in_a_set` failed before.

**Defaults and comparisons.** An option that was compared, or unwrapped with `??`, went by all its fields. Each field of `option ?? default` now has its own digest, and a comparison goes by the fields that can differ.
`an_absent_option_behind_a_default_or_in_a_comparison_needs_no_consent` failed before. It also checks that an edit which reads another field or another option is still refused.

**Left.** A set whose items have such a record inside a collection still goes by all of its fields.
