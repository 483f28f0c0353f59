# A second examination of the server

After the fixes of bugs 9 and 53 to 68, and [their first review](09-http2-connection-takes-all-memory.md#review), someone who had written none of the code read it again.
That was all of `http/`, with HTTP/2 and TLS, `calls/`, `admin.rs`, `peers/`, `drain.rs`, `gateway.rs` and `net.rs`, in `crates/runtime/server/src`.

## What was found
No answer went to the wrong client or stream, no request was run twice or after its refusal, no cut answer looked whole, and nothing panicked. These were found and fixed:

| Bug | |
| --- | --- |
| [165](165-one-client-stalls-all-behind-haproxy.md) | Behind the manual's HAProxy, a client that read nothing stopped all the others. |
| [161](161-strangers-stall-a-node.md) | Strangers who kept connecting to the peer port stopped a node. |
| [166](166-one-name-stops-all-lookups.md) | A service whose name could not be looked up held up the calls to every other. |
| [167](167-haproxy-refuses-in-a-rolling-restart.md) | Behind the manual's HAProxy, a rolling restart failed requests. |
| [160](160-drain-cuts-off-what-is-under-way.md) | A drain cut off answers over HTTP/2, and requests over TLS. |
| [162](162-calls-leave-connections-behind.md), [163](163-connections-keep-long-buffers.md) | The pool of connections to services passed the node's files and memory. |
| [164](164-https-target-is-not-found.md) | A target that began with `https://` was not found. |

## What was run
**Fuzzing** found nothing. The machine was busy, and no sanitizer was used. `packets` was not run.

| Target | Minutes | Inputs |
| --- | --- | --- |
| HTTP/2 | 5 | 6.5 million |
| `http` | 5 | 4.5 million |
| `route` | 5 | 6.0 million |
| `frames` | 5 | 3.4 million |
| `log` and `compile` | 3 each | 145,000 together |

The first target was written for this, and is not in the repository. Without sockets, it mixed a client's frames with the server's serving, answering, shedding and going away. It checked that no stream is run twice, or after
`REFUSED_STREAM` or beyond a `GOAWAY`; that each body is whole and its own; that no window is overrun; and that a request is forgotten only with a hang-up.

**Clients that stall, over TLS.** Each kind ran for 16 s against a gateway with a `memory` of 64 MiB, one after another, and kept replacing its connections. Beside it, an honest client sent about 30 adds a second, each on a new connection.
All of those got 200, the slowest in 50 ms. This is one run.

| Kind | Connections | The gateway's memory in each 4 s, MiB |
| --- | --- | --- |
| Idle sessions of HTTP/2 | 3,000 | 19, 26, 26, 26 |
| Most of a record of TLS | 3,000 | 31, 35, 35, 35 |
| Stalled uploads, HTTP/1.1 | 1,600 | 34, 34, 35, 35 |
| 100 stalled uploads each, HTTP/2 | 80 | 33, 33, 33, 33 |
| Unread carts of 900 lines, HTTP/1.1 | 40 | 23, 25, 25, 25 |
| 100 unread carts each, HTTP/2 | 20 | 45, 45, 45, 40 |

## What was seen, and left
These are from reading, and none was shown to break a promise.
- The system's buffers for sockets are in no account. A client that reads nothing can fill a few MB for each connection, which only the system's own limit bounds.
- A response from a service that has neither a length nor chunks ends with its connection. In clear text, one that was cut short cannot be told from a whole one, except by its JSON. That [proved too little](245-cut-response-taken-for-empty.md).
- A request that comes just as its connection reaches the idle limit of 5 minutes is broken, as in [bug 67](67-draining-gateway-breaks-requests.md).
- Peers' names are looked up one at a time. A node goes on using the last address that it knew meanwhile.

No suite of conformance for HTTP/2 was run, and rustls and hyper were not read.
