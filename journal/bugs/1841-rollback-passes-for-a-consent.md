# 1841: a rollback passed for `--accept-repeats`

**Found** by independent testing of the fix for [bug 1309](1309-repeat-across-a-chain-of-edits.md).

**Seen.** Version 2 counted `rounded ?? cents`, and was rolled back. One edit closed the route, and the next put it back as version 1 had it. Neither needed consent, and 105 read as 205.

**Cause.** A hazard is left out if a version that served later had one too. Version 1 had, but no edit to it had been judged.

**Fix.** The version that a rollback returned to shows no consent for the one that was rolled back. `builds/versions/rolled-back` remembers those, and so does [the next build](1840-next-build-forgets-a-rolled-back-field.md).

**Test.** `a_rollback_does_not_pass_for_a_consent`.

**Left.** From the second upgrade after the rollback on, only that file remembers it. Nodes report their older sources, but not which were rolled back, and to add that changes what they send. It was not tried. `an_upgrade_from_a_new_folder_knows_…` is expected to fail.

## Closed in 0.6.0
By [one rule](../served-once.md), which replaces the mechanisms above. Only the version that is served vouches for a consent, so old rollbacks need not be remembered. `a_rollback_does_not_pass_for_a_consent` now makes each upgrade from a new folder.
