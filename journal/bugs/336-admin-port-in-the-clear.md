# 336. Carts' ids crossed the network in the clear, and anyone could read the metrics

## How it showed
By reading. The manual listed it under what is not defended against.

## Cause
The admin port was plain HTTP even when the nodes had mutual TLS. Requests and answers were signed, and not encrypted. Someone on the path could read:
- each workflow's key and identity, from `becalm workflows`. In Quillmart the key is a cart's id, which is its secret;
- idempotency keys and hot keys, from `becalm status`;
- the provider's response, from `becalm resolve`.

Whoever could reach the port could also read `/metrics`, and so the number of orders.

## Fix
With `tls`, the port offers TLS under the node's certificate, through the code that gateways use for clients. `becalm` always uses it, and never falls back. Another machine gets only `/ready` in the clear.
Over TLS, `/metrics` needs a token that is derived from `admin_key`, so no file of secrets changes. `becalm deploy prometheus` writes the jobs. The signatures stay, since a cluster may have no TLS.

| Other option | Why not |
| --- | --- |
| Encrypt the bodies under `admin_key` | Needs no `ca.pem`, but is a cipher protocol of our own, and does nothing for Prometheus. |
| Client certificates for operators | The signatures already say who asks, and probes have no certificate. |
| Leave `/metrics` open | Breaks no scraper, but leaves the leak. |
| One name in every certificate, for one Prometheus job | Every existing certificate would have to be made again. |

The node's own machine may still use plain HTTP, as it may at a gateway. So local agents and `up` work as before, and another user of that machine can read the metrics.

## Test
`cli/tests/examples/admin_tls.rs` records all that passes between the commands and the nodes, and `admin/access.rs` has the table of refusals. One machine cannot show another machine's request, so that was tried by hand, between two addresses of a network namespace, with Prometheus.
The tests of `on_the_path.rs` change answers on the way, so their commands now use a cluster file without `tls`. What they assert is unchanged.
`strangers_are_refused_with_a_reason` now asks its node with forged certificates through the forged authority, and also asserts that the real one refuses it.

## Cost
Operators need `ca.pem`, and a Prometheus on another machine needs new jobs. Each signed request costs a node two handshakes, on its own thread. Sessions may take 2 MiB.
