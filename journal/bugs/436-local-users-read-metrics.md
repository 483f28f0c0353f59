# 436. Any user of a node's machine can read its metrics

## How it showed
By reading [the threat model](../../docs/operations/security.md#the-threat-model), which trusts no other user of a machine, and yet leaves `/metrics` open to them.
The metrics show the amount of business. They have no key, value or secret.

## Cause
[The token](336-admin-port-in-the-clear.md) is asked only of other machines, and only in a cluster with `tls`.

## Fix
`/metrics` always needs the token, and `becalm deploy prometheus` always writes it. Without TLS it travels in the clear, but only root can watch the loopback, and a cluster that sets `trust_network` has vouched for its network.

| Option | Why not |
| --- | --- |
| Admit a local client whose socket belongs to the node's own user | Prometheus has a user of its own, so it needs the token anyway. It would be a second rule, for Linux alone. |
| A Unix socket | Prometheus cannot scrape one. |

## Cost
A scraper with no token gets 401 until it is given one. Each scrape takes one HMAC.

## Test
`a_user_of_the_nodes_own_machine_needs_the_token_for_the_metrics`, which failed before. `intruders.rs` and the audit's `forged_commands` ask real processes.
