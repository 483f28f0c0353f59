# HTTP/2 and TLS for clients

**The problem.** Over HTTP/1.1 a request costs a gateway a read and a write, some 9 µs of kernel, and every waiting request holds a connection. A client can cancel only by hanging up.

## The choice
The `h2` crate, polled by the node's own loop over two buffers. Prototypes at 100,000 requests a second on four connections cost 4.1 µs a request that way, 10.6 with hyper on tokio,
and 2.3 with nghttp2, which would put C and unsafe callbacks on the public port. `io_uring` gained nothing.

- **A stream waits in the same queue as any request**, and has the same deadline and the same account of memory. But it cannot wait *unread*, since resets and fresher requests are behind it in the
  socket. So connections of HTTP/2 are read first, within an allowance of their own.
- **The version is found by failing.** The preface is malformed HTTP/1, so it counts only once the parser has given up, and only as a connection's first bytes: in the body of a malformed request it would get requests past a proxy. ALPN only advertises.
- **Waste is a debt, and not an offence.** By default `h2` closes a connection after 20 early resets or 1,024 malformed requests, which behind a balancer fails everyone for what a few did. Both are
  off. A connection whose frames outrun its requests is served last instead.
- **Clear text stays open to the same machine** when there is a certificate. Otherwise `up` and every local check would need a TLS client, and a name that the certificate has.
- `h2` logs a warning for each stray ping, so its log is off.

This replaces no limiter, and adds two: the rank of a connection, and its debt.

## Measurements
All were single runs on a machine with two to eight times as many busy threads as cores, so only the ratios mean anything. The table is one gateway's CPU in µs a request, under `h2load` flat out, in two runs.

| | HTTP/1.1, 400 connections | with TLS | HTTP/2, 4 connections | with TLS | HTTP/2, 400 connections, one stream each |
| --- | --- | --- | --- | --- | --- |
| `/healthz` | 10.2, 13.1 | 12.0, 16.4 | 2.9, 4.3 | 3.4, 4.4 | |
| A view of a cart | 20.3, 18.4 | 20.7, 23.1 | 6.8, 8.4 | 8.8, 9.2 | 24.9 |

- A request over plain HTTP/1.1 went from 5,294 instructions to 5,347 (a 404, under cachegrind), with the same system calls.
- A new connection with an ECDSA handshake cost about 0.3 ms.
- The standard traffic, on four gateways and 16 connections, in runs of 8 s. **None passed the limits on latency**, over either version, and none broke a promise.

  | Offered | Gateways' µs, HTTP/1.1 | HTTP/2 | Generator's µs, HTTP/1.1 | HTTP/2 |
  | --- | --- | --- | --- | --- |
  | 30,000/s | | 27.2 | | |
  | 60,000/s | 21.8 | 21.0 | 19.4 | 16.5 |
  | 80,000/s, with stalls of seconds | 15.4 | 13.2 | 15.0 | 9.4 |
  | 250,000/s, of which 180,000 were answered | | 8.7 | | 8.1 |

## The rate on 8 cores
**The goal of 400,000/s is missed by half, and no rate is claimed**, since none passed three full-length runs of three. Over 16 connections, 200,000/s passed two, and over HTTP/1.1, 160,000/s passed one.
This is the standard traffic on a quiet 32-core EPYC virtual machine, with no balancer. No run broke a promise. The p99 is the worst of views, adds, removals and stock reads.

```sh
bench/compare.py --http2 16 --threads 8 --rate 200000
```

These runs of `a8cb1f3` took turns, and were of full length, with a million carts (1.1 million at 220,000/s).

| | Rate | Verdicts | p99, ms | Checkout's p99, ms | CPU µs a request | of which gateways |
| --- | --- | --- | --- | --- | --- | --- |
| HTTP/1.1 | 160,000/s | miss, pass, miss | 20.5, 14.7, 38.9 | 53, 60, 85 | 42.0, 42.2, 43.7 | 19.0, 19.1, 20.2 |
| 16 connections | 200,000/s | miss, pass, pass | 37.4, 14.2, 15.7 | 387, 67, 72 | 34.9, 33.6, 34.2 | 14.3, 13.4, 13.8 |
| | 220,000/s | miss | 74.2 | 2,073 | 32.9 | 13.4 |

The search before them was at `f2c1655`, in **short runs** of 4 s and 12 s with 300,000 carts. From 220,000/s on, the stored carts ran out in all runs but one, so some visits took new ones.
[Plain runs](flow-control.md#what-it-costs) of that length missed 190,000/s three times on the same machine.

| Connections | Rate | Verdicts | p99, ms | CPU µs a request | of which gateways | Busiest gateway and checkout node, % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 190,000/s | pass | 9.1 | 31.9 | 13.0 | 64, 93 |
| | 220,000/s | pass, pass | 14.0, 16.1 | 30.0, 31.4 | 12.6, 13.8 | 72, 101; 79, 104 |
| | 240,000/s | miss | 24.2 | 29.9 | 13.2 | 84, 110 |
| | 260,000/s | miss | 27.9 | 27.1 | 12.6 | 84, 105 |
| | 400,000/s | miss; 336,000/s were answered | unanswered | 19.1 | 10.0 | 100, 102 |
| 8, from 4 threads | 220,000/s | pass | 13.4 | 29.9 | 12.4 | 70, 101 |
| | 250,000/s | miss | 21.0 | 26.9 | 11.5 | 74, 105 |
| 16, to two gateways and not four | 250,000/s | miss; 188,000/s were answered | unanswered | 22.8 | 8.0 | 100, 92 |

**What the limit is.** We have only each process's CPU time, and no profile.
- The busiest process is one checkout node, presumably the leader, at a whole core over all its threads. In the two full-length misses over HTTP/2, checkouts were late by far the most.
- The short runs from 240,000/s to 260,000/s kept the limit for checkouts, and missed the others. The 13 processes then use about 7 of the 8 cores, so they probably wait for a core.
- At 400,000/s all four gateways are saturated. The generator was 25 ms late at p99 there, and at most 1.1 ms in the other runs with four gateways.
- HTTP/2 saves the gateways about 5 µs a request at 190,000/s, which is a seventh of the whole. The goal allows 20 µs a request, and at 200,000/s the other roles alone take that.

## Tried by hand
- **curl 7.88:** prior knowledge, ALPN for either version, and TLS 1.2. A body of 5 MB got 413, a header of 20 kB 431, and clear text from another address 400.
- **HAProxy 2.6**, with HTTP/1.1 in and HTTP/2 over TLS out: Quillmart's 43 conformance cases passed, and 500 clients shared one connection. In clear text we paused the gateway for 300 ms, while 150 clients gave up
  and then while 3,000 did. All 30 who waited got 200 both times. Its health check with `ssl proto h2` times out, also against HAProxy itself.
- **Floods** from 20 connections, beside 15,000 honest views a second over both versions: resets at once, resets 2,000 streams later, and (before the ranks below) pings and window updates. Also 8 and 100 connections
  that kept 4,096 streams open each. Every honest request got 200. Their median went from 3 ms to at most 27, and the 99th percentile to at most 152. The gateway peaked at 460 MiB of its 1 GiB.

## Wrong guesses
- *That the limit on streams and the debt would be enough.* A client that merely keeps thousands of streams open wastes nothing, yet it buried everyone else in the queue, and its refusals, which go first, took all the time.
  Honest requests waited 0.9 s and got 503. Refusals of streams now have an allowance of their own, and a connection ranks by its backlog.
- *That two ranks would do.* An honest connection with a burst of 100 then stood with the flood, and up to 6% of its requests were refused. Each doubling of the backlog is now a rank.
- *That the kernel could say how long a request has waited.* It knows only when the *last* bytes came, which on a busy connection is just now. After a stall, the gateway now assumes the worst.
