# 800. Calls could not use many real services, and did not say why

## How it showed
Against mock services, in `becalm run` and in a cluster:

- A success that was compressed, or began with a byte order mark, fitted no answer. The shopper was charged and had no order.
- `Retry-After: 30` was followed by a retry after 50 ms.
- No service with a company's own authority could be called, nor one that needs a header. A `GET` had to have a body.
- `status` said only "no response", or a bare status.

## Fix
- Calls ask for `identity`, and decode gzip, deflate, a mark and a charset all the same, before anything is logged. Valid UTF-8 is never transcoded from a label such as ISO-8859-1,
  since that would change what working calls mean. A compressed response waits in line like a long one, as it may become one.
- The leader keeps `Retry-After` beside each call's last failure, so it outlasts a suspension. It only ever delays an attempt, so it has no say in what settles a call.
- `header "Name" value`. A secret in a header is still the service's one secret, and so is pinned and withheld as a bearer token is. Headers add nothing to a version where there are none.
- A `GET` that declares a body still sends it, since calls in flight must not change. `becalm check` warns of it.

## What operators see of a body
| Option | Verdict |
| --- | --- |
| Nothing | A 200 that fits no answer cannot be told from any other. |
| Its start, with the key taken out | The key may be quoted in part or in another encoding, and a payment's body has a `client_secret` and an address of its own. |
| Single words in fields such as `code`, unless they resemble a token or the key | Chosen. They are what an `answer` tests. A message in prose is lost. |

## Test
`cli/tests/examples/real_services.rs`, `node/tests/protocols/retry_after.rs`, and those in `server/src/calls/content.rs` and `data/src/gist.rs`.

## Cost
27 more bytes in each call, and three more libraries in each build. A pause is not logged, so a new leader makes one attempt at once. Logging it would cost a commit for each refusal, just when a service is overloaded.
