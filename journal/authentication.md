# Who may speak to a node

**The problem.** Three attacks were shown on loopback. A web page settled a payment as paid, because the admin port trusted
whatever came from its own machine, and a browser does. A local user set a price to one cent, because without TLS a peer had
only to repeat the hello that the node had just sent it. And `--set` put secrets where `ps` shows them. Each check was of
*where* a caller was, and none of *what it knew*. By reasoning, a client could also aim all its keys at one shard.

**One file of three secrets.** Deriving all three from one would be shorter, but the seed can never change and the keys must
after a leak, and a balancer will need the seed without the keys. The seed has 63 bits, because the integers of TOML and of
HAProxy are signed. Hellos and data folders carry 32 bits of its SHA-256. The seed of the store's buckets is derived from it
and not equal to it: a partition is the hash's low bits, which would otherwise be much alike throughout a shard.

**Peers.** Only the last option was built and measured.

| | |
| --- | --- |
| TLS under `up` too | Every packet pays, against an attacker who on loopback cannot see or alter any. And `trust_network` would stay open. |
| A MAC on each frame | The same cost, and a protocol of our own to get wrong. |
| The key in the hello | Whoever listens at a stopped node's address is sent it. |
| **An HMAC over both hellos, each with a nonce** | Nothing for each packet. The caller's first packet leaves no later, since the called side's hello and proof travel together. |

The proof names its side, or a stranger could call two nodes and pass each one's proof to the other. On loopback it also
covers both addresses, or a user who took a stopped node's port could pass a handshake on to that node once it was back, and
stay in the middle. It is done under TLS as well, so that there is one path.

**The admin port.** A plain bearer token has the flaw of a key in the hello: `becalm status` calls every address, also those of
stopped nodes, in the clear. A signed time, as in AWS, would fail when a clock is wrong, which is when `status` is needed. So a
request signs a challenge, for one more round trip. With that, "only from the node's own machine" added nothing, and is gone.

`/status` names hot keys and idempotency keys, so it needs a signature too. Serving it with fields removed would have made
each new field public by default. `/metrics` and `/ready` stay open, and are kept from web pages by `Host` and `Origin`.
`Sec-Fetch-Site` was the first idea, but browsers do not send it over plain HTTP to another host, which is what rebinding uses.

**Answers are signed too.** We had thought of an admin port's answers as only something to read. But `settle` took a workflow's
number from one, so a proxy with no key swapped two idempotency keys in the list, and a thief's unpaid order was confirmed (D12).

| | |
| --- | --- |
| Sign the idempotency key, and act on that | Mends `settle`. But the operator also reads that key, the numbers for `cancel` and the advice to `refound` from answers. |
| TLS on the admin port | Probes and Prometheus would need certificates, and `up` has none. |
| **Sign each answer, with a nonce of the caller's** | One rule for every command. Without the nonce, an old challenge and its old answer could be replayed together. |

The first was done as well. A 401 cannot be signed, so a proxy can pass a command on, answer 401, and have it signed again. By then the
workflow may be at its next call, which a number alone would settle too. A challenge now expires, or a command that was held back
would be good until the next one, perhaps for months.

**A service's address.** A parameter in the host let a client have the service's secret sent anywhere (D11). Escaping it would
still let the client choose a host, so it is rejected. The first idea, "parameters come after the first `/`", is not enough: in
`"{url}/{id}"`, a setting of `https:/` makes `id` the host. Checking settings at start-up would allow that form, but needs the
runtime to know which settings begin an address. The checker instead assumes the worst of every setting, and the author writes
`"https://{host}/{id}"`.

**Certificates and clocks.** A machine that booted in 1970 refused every peer, because certificates begin in 1975 (D16). An earlier first day
would not mend those already issued, nor a clock that is far ahead. So they are checked on a fixed date.

**Under load.** Beside 90,000 requests a second, [22,194 forged commands, as many forged peers and as many bare LFs](../bench/README.md#hostile-clients)
were all refused in 111 s, and shoppers stayed within their limits. That cluster had one shard of each role, so aiming keys was not tried.

**The cost.** The machine had no instruction counters, and a load average of 90 to 180 on 32 cores. So a cluster from before
and one from after ran side by side, each at 20,000 requests a second, and all their nodes' CPU was read over 15 s. In ten such
pairs a request took 91.0 µs before and 91.4 after, and a pair's difference was between −1.7% and +3.6%. That includes the search
for a bare LF and [the queue for uploads](hogs.md), and in six pairs other changes to the node. It cannot show a cost under
about 1%.
