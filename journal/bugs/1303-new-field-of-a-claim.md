# 1303: a new `Option` field inside a claim counted a repeat twice

**Found** by independent testing of the fix for [bug 1002](1002-same-bytes-other-effects.md): `clients/new_field_of_a_claim_counts_a_repeat_twice`.

**Seen.** An edit gave the record of a claim `team: Option<Text>`, and counted under `meta.team ?? user`. It needed no consent. Tokens had had the field all along, so a repeat counted under both keys.

**Cause.** Only a whole new claim was taken to have a value. A new field was taken to be `none`, as it is in a body.

**Fix.** Whatever is new in a claim, at any depth, has a value of its own.

**Test.** `a_token_may_have_had_a_new_field_of_its_claim_all_along`, which failed before.
