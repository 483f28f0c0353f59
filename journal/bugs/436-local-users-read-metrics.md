# 436. Any user of a node's machine can read its metrics

## How it showed
By reading [the threat model](../../docs/operations/security.md#the-threat-model), which trusts no other user of a machine, and yet leaves `/metrics` open to them.
The metrics show the amount of business. They have no key, value or secret.

## Cause
[The token](336-admin-port-in-the-clear.md) is asked only of other machines, and only in a cluster with `tls`.

## Fix
`/metrics` needs the token, and `becalm deploy prometheus` always writes it. Without TLS it travels in the clear, but only root can watch the loopback, and a cluster that sets `trust_network` has vouched for its network.

| Option | Why not |
| --- | --- |
| A Unix socket | Prometheus cannot scrape one. |

At first that held for the node's own user too, since Prometheus has a user of its own, and an exception would be a second rule. That was a wrong guess. It broke `curl`, and eleven scripts that followed
the manual, and gained nothing: that user can read the key. The kernel now says who owns a local client's socket, by `sock_diag`. `/proc/net/tcp` would have listed every connection for each scrape.

## Cost
Another user's scraper gets 401 until it is given the token. Each scrape takes one HMAC, and each connection to the admin port six more system calls.

## Test
`another_user_of_the_nodes_machine_needs_the_token_for_the_metrics`, which failed before. `intruders.rs` and the audit's `forged_commands` ask real processes, through a socket of another user.

## A proxy of the nodes' own user
An independent check of row K23 found that such a proxy gave the metrics to its clients, who cannot read the key.
A request with `Forwarded`, `Via`, `X-Real-IP` or any `X-Forwarded-` header now needs the token, whoever owns its socket. `a_client_of_the_own_users_proxy_needs_the_token_for_the_metrics` failed before.

A relay that adds no header sends the bytes that `curl` would, from a socket of the same user, so no test of the client can tell them apart.

## Outcome
Fixed by removing the exception: every client needs the token, and the query of the kernel and the list of proxies' headers are gone. `becalm metrics CLUSTER NODE` takes the place of `curl`,
and also works from another machine. The cost is the one that was met before: a script that reads `/metrics` with no token gets 401.
The test is `a_client_of_a_relay_that_adds_no_header_needs_the_token_for_the_metrics`, which was the expected failure.
