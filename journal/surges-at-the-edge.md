# Surges at the edge, and what a balancer may do

## The problem
Each connection of HTTP/2 could have 4,096 streams, and HAProxy any number of requests. In a surge they waited in the gateway until their clients had left. The same fixed limit also capped parked requests, which cost nothing.
And HAProxy needed up to 5 s to find a gateway silent, and then left its requests to wait for 15 s.

## The rule
**During a shortage, clients may keep open the requests that have begun, and as many more as are answered in 25 ms.** A shortage begins when more than that have waited for 200 ms, and ends a second after the queue was last a quarter full.

| Attack on paper | What the rule does |
| --- | --- |
| A shard is down, and its requests fill the limit. The others' then wait at the balancer | A shard's queue counts only as far as the *median answer* met one. A shard with no answers in the last 100 ms has no say, and 200 ms is longer than that takes to show |
| One shard of several is slow, or one key is greedy | The same. Keys in debt are in other classes, which are not counted |
| Checkouts at a slow provider, or long polls, fill the limit | They have begun, so each raises the limit by one |
| The limit empties the queue, is lifted, and the balancer lets its whole queue go | A quarter of a queue keeps the shortage |
| A queue of 50 ms turns to newest first, and its oldest entries then rot in it | The aim is 25 ms |
| The excess waits in the listener's backlog, since HAProxy opens a connection for each request | That counts as waiting. At first it did not, and HAProxy kept 6,232 requests open at one gateway |
| Requests and answers on the network use up a client's limit, which leaves the gateway idle | While the queue is under three quarters full, the limit gains 25 ms' worth in every 200 ms |
| A flood over HTTP/1.1 starves a balancer that keeps to its limit | Nobody is told less than it has begun |
| A stream crosses a lower limit on the wire | Only the highest limit ever given is enforced |
| A client that is held back sends nothing, and so never hears that the shortage is over | The sweep tells it |
| HAProxy's queue serves the oldest, whose clients are about to leave | A priority makes it newest first |

**The allowance for refusals stays.** A client can ignore a lower limit, or open more connections, and its expired streams would then take the place of others' work. `a_heap_of_streams_to_refuse_…` is that case.

**Each balancer is told the whole limit,** since a gateway cannot tell how many there are. With *k* of them, its queue is at least *k* times as long. Dividing by feedback was not built: clients that bypass the balancers would drive their share to nothing.

## Resending
If HAProxy resent a write, the second copy could get 413 or 503, which say that nothing was stored, while the first still landed. So it resends only routes that have no step but reads, and only when the gateway's connection ends, never because a request is slow.

An edit can give such a route a write, and HAProxy goes on with its last configuration while `becalm balancer` is down. So `/ready` names the version that it serves, and a probe that finds another stops all resending for 10 s. A gateway is probed twice after a restart before it gets traffic.

## A silent gateway
`on-marked-down shutdown-sessions` ends a gateway's requests. A draining gateway fails `/ready` too, and must keep its own. So a 503 now only takes it out of the rotation, and only silence marks it down.

At 4,000 requests a second through HAProxy 2.6, with the timing that it is now given, one of two gateways was stopped for 2 s. **The slowest request of any kind took 285 ms,** and the history was clean.
The price is that a gateway which is merely starved for 200 ms loses its requests too. That happened once in each of two surges in which eight nodes shared one core.

## A surge
These are single runs of impatient clients, on a host that other work kept at a load of 70 to 470. None broke a promise. They are not the scorecard's row 8, which needs a quiet host.

| Over 16 connections of HTTP/2 | Answered in each second of the surge | Requests begun and then abandoned |
| --- | --- | --- |
| 250,000/s on 3 cores, with the fixed limit | 123,000 to 212,000 | 14% |
| The same, with the new limit | 124,000 to 166,000 | **0.8%** |
| 280,000/s on 2 cores, with the new limit and batches | 108,000 to 141,000 | 0.14% |

So the limit ends the waste. **It has not been shown to raise the rate that is answered,** which the host's other work moved by more than that.
In the last run, about 3% of attempts still timed out in the gateway's own queue, and the p99 was 101 ms in the fourth second after the surge, while clients were still retrying ([153](bugs/153-latency-after-a-surge.md)).

Through HAProxy, the same configuration ran with its agent checks and without, alternately. The service had 2 cores, and 75,000 requests a second were offered over at most 9,000 connections. These are the means of the seconds of overload.

| Answered each second | With `maxconn` | Without |
| --- | --- | --- |
| While the limit was only 25 ms' worth | 25,000 | 32,000 |
| **Since it rises while the queue is short** | 36,000 and 33,000 | 27,000 and 35,000 |

So the first limit was too tight, and **the second shows neither a gain nor a loss.** Gateways shed none, against about 1,000 without it, and under 0.3% of begun requests were abandoned either way.
HAProxy took over four cores meanwhile, much of it presumably for clients that hung up and dialled again.

## Wrong guesses
- **That what a gateway has open is what its balancer has.** The balancer also counts what is on the network, and in its own loop.
- **That HAProxy 2.6 heeds conditions such as `iflt` in a check's `set-var`.** It ignores them there, and as a converter's they work the other way round from its manual. The rule uses arithmetic.
