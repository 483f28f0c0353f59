# Why an add takes two round trips

## The problem
An add [checks for room](checking-for-room.md) at a majority, and only then merges. On 8 cores its median is about twice a view's, and between regions it takes two round trips where a view takes one.
We looked for a design with one, which keeps both of these promises:

1. **A full key takes no new fact.** Only merges that began while it had room can pass its limit.
2. **A merge needs only a majority of its key's replicas,** so a key can fill while one of them hears nothing.

**We found none that is both sound and worth building.** All that follows is on paper. Nothing here was modelled or timed.

## The argument
In one round trip, a replica must make a fact durable on hearing the gateway's first message, since its answer is the acknowledgement. Take a replica C, and two histories:

- The key is empty. A is down, so the add needs C.
- The key has filled at A and B, while C and this gateway heard nothing. Then the add begins.

The gateway's message is the same in both, and so is C's state. C must store the fact in the first, and so stores it in the second. That breaks promise 1, unless C can later take the fact back.
So one of three things is needed: a message to C that left a peer after the add began, a stored fact that can be withdrawn, or a clock that tells C that it has missed nothing. The last is ruled out, since no answer's truth may depend on a clock.

## Options
| Option | Hops | Why not |
| --- | --- | --- |
| Use the counts that came with a recent view or acknowledgement | 2 | They are from before the add began, and any number of facts fit in between. The second history has just that |
| The same, if they are far below the limit, and the gateway has heard from a majority since | 2 | That word also left before the add began. Only a clock or a bound on the rate of adds could make it recent enough |
| Each replica stores at once if its own count is low, and the gateway judges by the counts in the acknowledgements | 2 | The gateway then gives no 200, but C has the fact and spreads it. That is [bug 280](bugs/280-returning-replica-admits-facts.md) |
| Let no key pass half of its limit until every replica knows | 2 | One dead replica would stop every key there, which breaks promise 2 |
| Replicas hold the fact in memory, and store it when told | 4 | That is today's protocol, with shorter second messages |
| Replicas store the fact as *provisional*, and the gateway confirms it after its answer | 2, and 1 more | See below |
| One replica passes the merge on with its own count. Its peers then know a majority's, and store the fact | 3 | See below |

**Provisional facts** are the only way to two hops. An acknowledged add may never be confirmed, so a read or a fence that finds one must decide it, and must decide as the gateway did.
One that sees it at a single replica cannot tell whether it was acknowledged, so it must take it if it fits, and a gateway that says `full` must first keep every reader from that. That is consensus on each fact, with a new stored state that
anti-entropy, seals, expiry, splits and backups must all know. It also logs each add twice, and sends twelve messages where there are ten.

**Three hops** looks sound for three replicas. But it trades two hops through a gateway for one between replicas, which wait as long for their turns. So on one machine it saves about one of a gateway's turns, of the five that an add takes.
It also has replicas send each other a packet in every turn, and an add would depend on links between them, so today's path would stay as a second one. Between regions it would save a quarter, or half if the first replica is near. That is where to try it.

## What it would gain on 8 cores
Nothing in the passing rate. A stock read makes two reads, one after the other, and its p99 was at least an add's in nearly [every run](against-redis.md). And a rate fails when a gateway has no time to spare, at which point views are late too.
Dropping the check altogether saved 0.1 µs a request in the prototype of batches. So we shortened [a gateway's turns](send-thread.md) instead, which helps every kind of request.
