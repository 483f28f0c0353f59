# 2540: an accepted edit could refuse a repeat after its effect

**Found** by an independent test, as a lead that it had not tried on a cluster.

**Seen.** A repeat got 422 if an edit gave a `Max` a sum that overflowed, or removed a merge and added arithmetic or an `error`. It got 400 if a map's key became an `Option`, which turns its JSON from an object into pairs.

**Cause.** A merge's own overflows were left out on purpose. Tests were compared only on the way to an effect that both versions have. And the form of a map's JSON was not compared.

**Fix.** A merge's own runtime errors count. A version that lacks an effect may fail only where the old one did. A map's key stays a `Text`, or stays something else.

**Test.** `arithmetic_that_can_fail_in_a_merge_or_in_place_of_one_needs_consent` and `a_map_keeps_the_form_of_its_json`, which failed before.

**Cost.** `merge bid + 1 into best` needs consent if `bid` had no range. An older test had it among the edits that need none.
