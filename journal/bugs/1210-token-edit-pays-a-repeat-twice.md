# 1210: an edit that takes a parameter from `sub` let a repeat pay twice

**Found** by independent testing of clients and connectors: `clients/token_edit_pays_a_repeat_twice`.

**Seen.** A client sent its token, which the old version ignored, and a name in the body that was not its `sub`. After the edit the same bytes were charged again, under another key.

**Cause.** The check of edits took a parameter that becomes a claim to keep its value.

**Fix.** The claim is another value, so the edit needs `--accept-repeats` if that decides a merge or a `once`. It needs none where the same bytes cannot act twice: if the path changes, if the route had a `bearer` secret, or if the request changes nothing.

**Test.** `a_parameter_that_decides_an_effect_becomes_a_claim_only_with_consent`, which failed before.

**Cost.** An edit that the manual of 0.4.0 listed as plain now needs the option.
