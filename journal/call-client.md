# The client for external calls

## The problem
Under `checkout-heavy`, the thread that made calls through hyper and tokio took 6 to 8% of the service's samples in `perf`. That was
0.63 of the checkout leader's own thread, at 15,000 requests a second. The library also owned the connections. So cutting
one, counting them, or ending a handshake with its call took two connector layers, and a lock on every read and write (bugs 63 and 162).

## The design
One thread runs a `mio` loop over all the connections (`server/src/calls/client.rs`). `httparse` reads heads and chunk sizes, `http` reads URLs, and `rustls` does TLS.
Lookups have threads of their own. With 256 calls or more in flight, turns begin at least 1 ms apart, so that many calls share a wake-up.

**A call is written to one connection, once.** Every failure is reported as no response, and only the node tries again. Before an idle connection is used,
one read asks whether the service has closed it.

One behaviour differs. hyper raced IPv4 against IPv6 after 300 ms. Now addresses are tried one at a time, with the families in turn, beginning with the one that last worked.
A silent address delays a connection by its share of 3 s, and is then tried last ([682](bugs/682-dead-address-is-always-first.md)).

## What it gained
These are samples from one run of each build, of 5 s under `checkout-heavy` at 8,000/s. Other work overloaded the machine, and both runs missed the rate. Neither history broke a promise.

| | Calling thread | The `Checkout` nodes' own threads | Ratio | Calling thread's share of all |
| --- | --- | --- | --- | --- |
| hyper and tokio | 1,179 | 3,046 | 0.39 | 6.2% |
| The loop | 456 | 2,536 | 0.18 | 2.7% |

The whole service's CPU for a request was 228 µs before and 235 after, so noise hid the gain. The 1 ms turns were not measured alone, nor was HTTPS.

## Not tried
- **Calls on the node's own loop.** That would save a hand-over, but it would put handshakes on the loop that serves adds, and socket work on the busiest thread.
- **Tuning the leader.** Its profile is flat. The largest functions are `memcmp` and allocation, with 6.6% of its samples each, and `Resident::apply_change`, with 4.7%.
  So it needs fewer steps and messages for each workflow.
