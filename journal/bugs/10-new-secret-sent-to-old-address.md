# 10. A provider's new secret was sent to its old address

## How it showed
The provider's address and secret were changed together, by a rolling restart, while one payment was being retried. The old address was sent the new secret.

## Cause
A workflow keeps the address that its gateway had, since only that provider knows its idempotency key. But it takes its node's present secret, so that a secret can be rotated and is never logged.
The manual asked for a pause, and nothing enforced it.

## The first fix
A gateway sends a keyed digest of each service's secret with every event for a workflow, and it is journalled. A call that has a secret is made only if that is the secret which its gateway had, or if
its address is one that the leader's own settings pair with that secret, in the version that it serves (`node/credentials.rs`). Otherwise the call is *withheld*: it backs off, and `status` lists it at once.

The digest comes from the gateway, and not from the leader that admits the event. In a rolling restart a leader with the new secret admits events that have the old address.
A first design stored in each group the pairs that its leaders had been configured with. Review on paper found that a program edit could make a false pair, and it would have held up a change of address alone.

**What is left.** An operator who is moving to another provider may change the secret in one restart, and the address in the next. In between, the node's settings are exactly those of a rotated secret, which must be sent to
the address that it is configured with. No rule can tell the two apart, so the manual forbids that order. `a_new_providers_secret_is_withheld_from_the_old_one_when_its_address_comes_in_a_later_restart` showed it.

## The second fix
"No rule can tell the two apart" was true only of a node that knows nothing but its present settings. A secret can now name its addresses, `up` writes it so, and each replica remembers which address a bare key came with.
A key or an address that changes alone is withheld. See [pinning a call to its account](../pinned-accounts.md), which replaces the rule above.

The cost is that a bare key can no longer be rotated, nor its address changed, without writing the secret in the new form. A replica with a new disk [learns the pairs from its group](433-new-disk-forgets-a-bare-secrets-address.md).
The tests are `protocols/secrets.rs`, `disk/src/pairings.rs` and `a_node_checks_its_settings_and_remembers_which_address_a_bare_key_is_for`.

## Test of the first fix
`protocols/secrets.rs`. The two tests in which both values change fail without the rule. The other two show that either can still be changed alone.
The audit's `new_settings` changed both at once, and relied on this bug. It now changes one after the other.

## Cost of the first fix
The format changes: eight bytes in each admission for each service with a secret, and one in every request to a leader. When both values change, calls for the old address wait for an operator,
and calls for the new one wait until their leader has been restarted.

## Review of the first fix
An independent review read the rule for prefixes, kept versions and services that share a secret, and found no way for a secret to reach another host: the compiler ends the host before the first parameter.
Only what comes before that parameter is compared, so a setting that follows it, as in `/orders/{id}?account={account}`, does not count as part of the address. Nothing was run but the tests above.
