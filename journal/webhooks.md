# Signed webhooks

**The problem.** Tried as a new user would, a payment provider's webhook got 401 until a proxy checked its signature.

**The rule.** `signed by secret as scheme` takes the place of `bearer secret`. The gateway checks an HMAC-SHA256 of the body's bytes in `Route::judge`, which is the one admission of flows and of compiled ends, before any of it is parsed into parameters.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where it is declared | A `token` item, as first sketched; the end of the request | The request. A secret may sign only one route, so an item could never be shared. It is then a `bearer` secret in the IR, and the guards that keep a rollback from bringing back an old credential cover it with one more part, the scheme. |
| How the signature reaches the route | In the place of `Authorization`; in a field of its own | Its own. The proxies that users have written pass the signature on beside their bearer token, and would have got 401. |
| Which schemes | A small language for headers; named ones | Stripe, GitHub and Shopify, each of which has one header. Slack and Standard Webhooks need two and three, and are not there. |
| Replays | Remember signatures; a window; the language | The language. A repeat of any request is harmless, but for what it is told, so a webhook may not read before its `once`. Stripe's window is checked as its own libraries do, and only for age: a time ahead is signed too, and refusing it would only punish a slow clock. |
| Rotation | Two settings; lines of one file | Lines. Gateways already follow the file of a token's keys, so no restart is needed. An empty file withdraws nothing, since that is what a reader sees in the middle of a write. |

**What it cannot do.** GitHub and Shopify put the kind of an event in a header that is not signed, so a program must tell kinds apart by the body. A body over 64 KiB gets 413, which a large push can reach.
An edit may take the signature from a route, as it may a `bearer` secret, and `check --against` says so.

## What it costs
One client sent 1,000 requests in turn to a route that only replies, on a shared host. These are the gateway's µs of CPU for each, in two runs. Most of that is waking for one request.

| Body | Unsigned | Signed | Forged |
| --- | --- | --- | --- |
| 200 bytes | 52, 48 | 57, 55 | 57, 51 |
| 60 KB | 76, 77 | 116, 118 | 94, 98 |

The simulator signs its requests, and spoils one in ten. Its random bodies never pass the tests of `examples/trials` for a paid session, so there the workflow behind the webhook is left to the audit and the business tests.
