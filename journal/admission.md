# Overload: wait in the socket, then refuse

**The problem.** At 2.5 times the passing rate the service must refuse early, still answer 80% of that rate, and be within
its limits 5 s after the surge. Clients try four times, a second apart.

**What it does** (`http/queue.rs`). The cheapest place for the excess is unread. A gateway admits at most 1,024 requests that
are unanswered and under 25 ms old; older ones are not counted, or a slow provider or a dead shard would hold up everything
else. So work that has begun goes first. When a queue of over 50 ms has stood for half a second without draining, the newest
are served, and for each of them one of the oldest gets 503, with a `Retry-After` spread over ten times the overload's
length. If that has not cleared the queue in 2 s, it stops. Whatever has waited for a second is refused in any case.

Judging overload by the latency of answers was turned down: the host cannot tell a queue from a program that waits.

## Where the queue was
In the clients. The first design refused after a wait of 200 ms, but 16,000 connections over 200,000 answers a second cannot
wait that long. The "503s" that we had reported were, it seems, attempts that timed out in the generator's own queue:
once the timeline told the two apart, it showed none at all.

## Refusing costs more than serving
On 8 cores, 219,000 answers a second fell to 118,000 beside 280,000 refusals. So an answer costs 36 µs and a 503 costs 13, nearly
all of it the same read and write. A request that is refused four times costs more than one that is served. **With clients
that come back after a second, refusing all of a 2.5-fold surge early would take every core.**

Surges of 10 s from 28% of their height, on 8 cores of an EPYC; single runs ([all figures](../bench/results/overload.json)).
The service got faster between the rows, so the surge grew.

| policy | surge | answered a second | first 503 | within limits after | begun checkouts, p99 ms |
| --- | --- | --- | --- | --- | --- |
| the first design | 250,000 | 171,000 to 216,000 | never | 4 s | 230 to 344 |
| 2.5 refusals for each answer; a quarter once futile | 250,000 | 115,000 to 204,000 | 1st second | 5 s | 92 to 148 |
| the same, clients obey `Retry-After` | 250,000 | 89,000 to 188,000 | 1st second | **1 s** | 89 to 166 |
| 2.5 for each; none once futile | 325,000 | 117,000 to 221,000 | 1st second | 5 s | 99 to 163 |
| one for each | 400,000 | 155,000 to 226,000 | 1st second | 6 s | 105 to 168 |
| **kept:** one for each, from a queue of 50 ms | 400,000 | 212,000 to 246,000 | 5th second | 5 s | 113 to 188 |
| the same, 32,000 connections, clients obey | 400,000 | 134,000 to 223,000 | 1st second | 6 s | 67 to 338 |
| from a queue of 20 ms; two runs | 400,000 | 118,000 to 217,000 | 1st second | 6 s, 8 s | 74 to 676 |

Early refusal always cost answers, and helped recovery only when clients obeyed and the surge was small enough to be refused
whole. Otherwise recovery is the clients' backlog using up its tries, and depends on how much capacity is spare. The last row
was on the main branch for six minutes. It also turned a narrow miss at a steady 160,000/s into a p99 of 2.6 s, though on a
noisier host: near capacity, refusals can keep an overload going. **So early refusal is missed** when clients have few enough
connections to hold the queue at their end. We chose that over a lower passing rate.

## Mistakes
- The patience was 100 ms at first. Every stall of a busy machine then turned into refusals, a refused client waits a second,
  and p99.9 was 1.2 s or more in eight runs of eight. Hence a queue must *stand*, and a shrinking one gets longer.
- A window of 512 bound a gateway at 62,000 requests a second, and a unit test was weakened to fit it
  ([test-changes.md](test-changes.md)). Both are undone.

## At the limit of connections
New connections used to wait in the kernel, for up to 3.4 s in the audit. Now one displaces the connection that has been idle
longest. If none has been idle for 100 ms, it gets 503 and is closed; an eighth of the limit is kept for that. The audit's
run has since been made twice, with no finding in 1.6 million attempts each.

**Still open.** Clients that hold more connections than a gateway has files reconnect as fast as they are turned away. On
one-core machines that was 6,500 connections a second, which left time for nothing else, and the service did not recover,
before this change or after. A proxy in front must bound the connections.
