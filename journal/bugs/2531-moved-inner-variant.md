# 2531: a variant that moved inside a payload lost increments

**Found** by an independent test: `language/moved_inner_variant_loses_increments`.

**Seen.** An edit put `app` before `web` in an enum that an identity has only inside `sale(…)`. Twenty sales got 200, and the counter had 10.

**Cause.** The walk of an identity's type left out payloads, since an enum may gain some.

**Fix.** Two types are alike only if the payloads of their common variants are, and their common `?` fields too. A variant that one edit removes keeps its place against later ones.

**Test.** `variants_inside_a_payload_keep_their_places` and `a_variant_that_has_gone_leaves_its_place_to_no_other`, which failed before.
