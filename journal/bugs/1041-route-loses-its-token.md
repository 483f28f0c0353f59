# 1041. A route could lose its signed token, or change its issuer

## How it showed
Independent testing of clients, edits and defaults found it. A client with no token, or another issuer's user, was given a user's stored answer:
`clients/rollback_opens_a_protected_route`, `clients/issuers_with_one_default_pass_for_one`, `edits/edit_after_a_rollback_opens_a_route`, `defaults/serve_set_back_opens_stored_answers` and
`defaults/issuer_setting_gives_away_stored_answers`. In `clients/rollback_takes_a_token_that_was_refused`, a rollback let users' tokens into the staff's route.

## Cause
Only the commands compared tokens, only with the served version, and by the defaults of settings. `rollback` took one replica on the old version as proof that the route was still open.

## Fix
The cluster keeps a [guard](../guards.md) for each issuer's value and each claim, from the first gateway that serves it. A gateway that has less gives 503, and `upgrade`, `rollback` and `up` refuse beforehand.
`rollback` also refuses other keys or another audience, and says when a route loses its `bearer` secret.

## Test
`a_token_can_be_rolled_out_but_not_back` on real processes, and `an_issuer_changes_only_with_consent_and_no_consent_takes_a_token_away`.

## Cost
A new value of an issuer's setting needs `BECALM_ACCEPT_ISSUER`. During the second pass of an edit that adds a token, the old gateways give 503 on that route.
Keys, audiences and `bearer` secrets have no guard, so a `serve` that is set back by hand still changes those.

**The tests, with the fix taken out.** With that check taken out of `rollback`, the first fails, though only by its words, since a second check refuses too.
