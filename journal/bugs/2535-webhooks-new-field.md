# 2535: a webhook's new `Option` counted a delivery twice

**Found** by an independent test: `edits/webhooks_new_field_counts_twice`.

**Seen.** An edit added `tip ?? 0` to an amount. The sender had always sent `tip`, so an event and its second delivery made 1,050.

**Cause.** A new `Option` was taken for `none` in every repeat, unless it was a claim's. A webhook's sender is no more the operator's than a token's issuer is.

**Fix.** A new field of a signed request may have any value. For other requests `check` says what it assumes.

**Test.** `a_webhook_may_have_had_a_new_field_all_along` and `check_says_that_it_takes_a_new_option_to_be_absent`. The first failed before.

**Cost.** A webhook needs consent to use a new field in a merge or a test before its `once`.
