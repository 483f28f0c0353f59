# Signed tokens

## The problem
A program could not know who was asking. A balancer could check a token, but the checker knew nothing of that. So a `once` gave its stored answer to anyone who sent the same key and identity.

| Option | Verdict |
| --- | --- |
| Let a program read any header, and trust the balancer | One missing line in the balancer lets anybody be anybody. |
| A token binds one record, as in `bearer User as who` | This was the design. But `once author` would become `once who.sub`, which is another identity, so no request with stored answers could gain a token. |
| **A parameter says `from "claim"`** | Chosen. After routing it is a parameter like any other, so the plan, the edits and the workflows' versions need no change. |

| Library | Verdict |
| --- | --- |
| `jsonwebtoken` with `aws_lc_rs` or `rust_crypto` | Every program's first build would compile a second set of ciphers. |
| **`jsonwebtoken` with `ring` as its provider** | Chosen. Nodes have `ring` already, so it adds three small crates and one table of algorithms. |

## The rules
1. **A token is judged before the event begins**, by the gateway's own clock. That clock can only admit or refuse, so a wrong one stores nothing wrong.
2. **The key decides the algorithm.** Nothing in a token can add a key, and its `kid` only narrows the search.
3. **Under a token, each `once` has all of the claim `sub`** in its key or its identity.
4. **The claims that change at each renewal cannot be parameters**, so a retry with a newer token is the same event. The token itself is never stored.

## Attacks on paper
| Attack | Why it fails |
| --- | --- |
| `alg: none`, a public key as an HMAC secret, or a key in the header | Rule 2. |
| An operator gives a PEM file or an address as the keys | A bare secret would have been convenient, but either would then have become a secret that everyone knows. Only a key set is taken. |
| The body has a field with the name of a claim's parameter | It is an unknown field. |
| `once "{user}{id}"`, so that `a` with `bc` meets `ab` with `c` | Rule 3 uses the test for "has all of", which rejects that. |
| Tokens with no `sub` share one identity | `sub` must be a `Text`, and never an `Option`. |
| A remembered token is used after its end | The cache keeps its times, and every request compares them. |
| A token for one `token` is sent to a route of another | Each issuer and audience has a cache of its own. |
| Strangers fill the cache | Only sound tokens enter it, and it has two generations of 4 MiB. |
| The keys are also a service's `bearer`, and so are sent | The compiler rejects that. |
| A token expires between a try and its retry | The retry gets 401, which says only that this attempt stored nothing. With a new token it gets the stored answer. |
| A recovery, a restore, a recut, expiry or `erase` | None sees a token. |

[No edit or rollback takes a token away](bugs/900-edit-takes-a-token-away.md). Three things are left to the operator. Setting `serve` to an older version by hand opens the route again. Another value of an issuer's setting may use one `sub` for another person.
And a forged token costs a gateway one check of a signature for each key that it might be under, so the balancer must limit each client's rate.

## Tests
The simulator's reference verifies nothing as a gateway does: it takes a token only if signing its claims again gives the same text. The vectors in `token/tests` were signed by PyJWT.

## On real processes
`bench/examples.py` sent chat its requests with HS256 tokens. These are single runs, on a machine whose load from other work was about 60, so they cannot show what a token itself costs.

| Median and p99 in ms | 500 a second | 8,000 a second |
| --- | --- | --- |
| `post` | 7.6, 14 | 20, 144 |
| `messages` | 0.7, 3.1 | 1.4, 5.8 |
| `mark_read` | 2.1, 8.3 | 4.0, 8.2 |

### What a token costs
Chat ran with and without tokens in turn, three times each, under one compiler, on 8 cores of an idle machine: `bench/examples.py --example chat --rate 20000 --seconds 1.2`. No answer was wrong.

| At 20,000 a second | CPU µs without | With | p99 ms without | With |
| --- | --- | --- | --- | --- |
| `post` | 136, 138, 205 | 139, 144, 145 | 32, 35, 869 | 30, 35, 41 |
| `messages` | 94, 94, 101 | 98, 99, 106 | 2.6, 2.6, 2.6 | 2.6, 2.7, 2.8 |
| `mark_read` | 118, 120, 120 | 123, 123, 132 | 6.2, 6.2, 6.3 | 6.5, 6.7, 7.7 |

So the medians differ by 3 to 6 µs a request. At 1,000 a second, median latencies differed by at most 0.2 ms. There were few users, so nearly every token was in the cache. A first check, which costs most with RSA or a curve, is not measured.
