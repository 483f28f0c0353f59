# Calls over HTTP/2

## The problem
Every call that waits is a connection. On [30 machines](where-the-time-goes.md), providers ran out of files and nodes out of ports, and calls went on failing for minutes.
Over HTTPS each of those connections is also a handshake. A new leader needs thousands at once, and while it makes them its calls wait longer, and so need still more.

## The design
A node offers HTTP/2 in its handshake of TLS. If the service takes it, up to 256 calls share a connection. Clear text stays HTTP/1.1, since it has no way to ask.
The library `h2` is polled from the calling thread's own loop, with no async runtime. Requests and responses are translated from and to HTTP/1.1, so encoding, limits and the budget are still written once.

**The rule: a call that has been given to a connection counts as sent, and only the end of its stream ends its response.**

| Attack on paper | What happens |
| --- | --- |
| `GOAWAY` or `REFUSED_STREAM` says that a call was not processed | It is in doubt all the same, and only the node tries again. A proxy could be wrong about that |
| A reset, with `NO_ERROR`, after a body that looks whole | No response |
| The connection closes just after a whole response | That call has its response, and the others are in doubt |
| The service takes fewer streams than we open | Only one is opened until it has said how many |
| A body waits for a window, its call ends, and the window opens | The body is dropped. If its bytes already wait for the socket, the connection is closed |
| The process is paused between taking a call and writing it | The connection is closed if the call's time is up |
| Packets are being lost, and every new call joins that connection | The kernel ends it after 3 s with no acknowledgement |
| The service hangs on one connection | A call that ends with nothing heard since it was sent retires that connection |
| Many calls wait for one new connection, which fails | Each then makes its own, as over HTTP/1.1 |
| A service offers HTTP/2 and gets it wrong, or demands HTTP/1.1 | That attempt is in doubt. The node then offers that host only HTTP/1.1, until it restarts |
| A long response fills the node's memory | It waits in line as before, within its stream's window. A connection holds 1 MiB at most |

## What it gained
Three leaders called the stand-in provider over HTTPS, from a standing start, for 7 s. Only the provider's offer differed. The runs alternated, on a host whose load was over 400, and no history broke a promise.

| About 5,200 calls a second | Calls answered a second | Connections | Calling threads' µs a call | Checkouts' p99 in the last second, ms |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 1,439 and 1,104 | 21,319 and 18,513 | 1,752 and 2,160 | 6,291 and 7,274 |
| **HTTP/2** | 5,167 and 5,161 | 519 and 487 | 75 and 87 | 55 and 63 |

Over HTTP/1.1 the handshakes never caught up, and the provider ran out of files. Most of HTTP/2's connections were begun before the first handshake had shown what the service speaks, and they close after 30 idle seconds.

At 1,070 calls a second, where HTTP/1.1 does catch up, there was one run of each. It took HTTP/1.1 three seconds to bring the p99 within 100 ms, and HTTP/2 one.
**After that HTTP/2 was dearer,** at 234 µs a call against 184. Few calls share a write at that rate, and the library's work comes on top. It is kept for the start and for the files.

**It does not change the benchmarks' rates,** whose provider speaks clear text.
