# 436. Any user of a node's machine can read its metrics

## How it showed
By reading [the threat model](../../docs/operations/security.md#the-threat-model), which trusts no other user of a machine, and yet leaves `/metrics` open to them.
The metrics show the amount of business. They have no key, value or secret.

## Cause
[The token](336-admin-port-in-the-clear.md) is asked only of other machines, and only in a cluster with `tls`.

## Why it is open
No fix has been tried. To ask it of everyone is simple, but stops every local scraper, and `becalm up` has no TLS to carry the token.

## Test
`a_user_of_the_nodes_own_machine_needs_the_token_for_the_metrics` is expected to fail.
