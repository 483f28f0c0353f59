# 900. An edit or a rollback could give one user another's answers

## How it showed
An edit that took `from "sub"` or `bearer User` from a request was accepted, and so was a rollback of the edit that had added them. A client could then name any user, and be given that user's stored answers. So could the users of a new issuer.

## Cause
A claim is a parameter like any other, so the identity of the `once` stayed the same.

## Fix
A request with a `once` has a clause with its parameter for `sub` and its issuer, so data folders refuse such a build too. Any other route is compared with the version that is served. `rollback` makes that comparison once no node serves the older version. No option overrides it, since a new route is always possible.

## Test
`no_edit_lets_one_user_speak_for_another_whatever_is_accepted`, and `a_token_can_be_rolled_out_but_not_back` on real processes.

## Cost
Such an edit can only be mended by another. Nodes do not check a `serve` that is set back by hand, nor the value of an issuer's setting.
