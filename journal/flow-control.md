# One flow control

**The problem.** Each overload or attack that we met got a limiter of its own, and there came to be 28. Each refused the newcomer, so whoever got in first kept the room: 17 requests a
second had most of a gateway's checkouts refused. And whatever waited was polled. With a slow provider and impatient clients, 1.7 million requests made 28 million resends, and the passing rate was
under a tenth of the standard one.

## The rules

### Waiting
1. **A replica remembers who waits.** When it answers `Frozen`, it keeps the caller's node and correlation id under the key, in memory. When the key's phase next changes, it sends each of them `Changed`
   and forgets them. The caller then asks again. It does not keep the request, so one that was cancelled meanwhile never lands.
2. **A threshold is a watch.** After a read that falls short, the caller sends the key's replicas a digest of the facts that it saw. One whose facts differ says `Changed` at once. Any other
   says `Waiting`, and remembers the caller as in rule 1. One `Changed` ends the wait. There is no race between the read and the watch, since the digest carries what was seen. The watch begins after
   20 ms, and that doubles whenever a read finds nothing new.
3. **A leader says `Waiting`** once an event's admission is committed, and at once to a repeat, which joins the same workflow. While its own steps are queued for credits, it says so only to a repeat. A caller that learns of a new leader sends it everything that the old one had.
4. **A wait is a lease.** A waiter asks again every second, and a replica forgets one after two to four. So a lost `Changed` or a restart costs a second, and a waiter that has gone costs nothing for long.
5. A seal that meets a changing lock queues on the lock, and is woken when the lock changes.

### Reading a frozen key
6. **A frozen replica acknowledges what it already holds**: it gives its facts to a read, and says `Stored` to a merge that adds nothing. It takes no new fact, as before. Facts that a majority holds are in every
   sealed value, since a fence reads a majority too. A fence whose replies differ writes their union back before the workflow sees it, so the sealed value is on a majority as well.
7. **Except if it is mute.** Catching up and that write-back put facts into a frozen key, which a fence may not have seen. A replica that may have taken a fact while frozen acknowledges nothing until
   the key is open or sealed. After a restart it cannot tell, and is mute.
8. **"Sealed" needs a majority.** Otherwise one read could say "sealed", and a later one, from the two replicas that are still frozen, "open". A caller that hears `Final` from one replica writes the seal back to
   those that say anything else, and answers once a majority has said `Final` or acknowledged the seal.

### Credits
9. **Every send needs credits.** A caller has a window for each shard's replicas, and one for each group's leader. A sub-request takes credits when it is sent or resent, and gives them back when it is answered, is told to
   wait, or is due to be resent. So credits are leases, and nothing that is lost or ignored can keep them. A cancelled sub-request keeps them just as long. A coordinator works under its owner's credits.
   Rules have a further window at each shard. While that shard is short of time, the replicas that run the same rules [share one caller's credits](bugs/152-revived-shard-stays-slow.md).
10. **The receiver sets the window**, in every packet's header. It shrinks the grant while an iteration of its loop takes over 8 ms, since that is how long a message waits for it, and otherwise grows it back.
    A majority's window is that of the middle replica, so one slow follower slows nobody. It is no larger than any leader of the shard grants. After a timeout a window is at its least, until the receiver's next packet.
11. **What has no credits waits at the caller**, in the one `Queue`: cheapest class first, and newest first once a queue stands. A client's request that has waited 0.9 s and was never sent is refused. Anything else queues
    again. Settlements are the first class, and Raft needs no credits.
12. **A key pays what it costs.** A sub-request costs one credit, a workflow more, and each pays for its bytes. A leader reports what an expensive workflow cost. A key that is expensive, or keeps asking while there is a queue,
    runs up a debt that drains with time, and its debt is its class. Those in debt may use only half of a window, and those deep in debt an eighth.
    A leader admits the workflows of keys that it knows to be expensive only within one grant of credits, which they keep until they end. The others are told to wait.

### Memory
13. **One account.** Sockets, requests, reads, workflows and rules share one budget, fairly. A gateway that is over its share drops the requests whose key has the most bytes, weighted by the seconds that each has waited. That is 503 if they wrote nothing, and otherwise 504.

### A full key
14. A merge is not sent to a replica that has left this caller unanswered for a second, as long as a majority remains. `full` needs every replica *that this attempt was ever sent to* to say so, and they must be a majority.
    No copy of the attempt is on its way to any other.

## What the reading on paper found
- **A read could show less than the seal saw.** A fact is on one replica only, the fence reads it there, and the workflow acts on it. A read of the other two then agrees on a value without it. Hence the
  write-back of rule 6. It paid for itself: a release no longer carries the sealed value, and the `Unfreeze` message is gone, since any caller that has seen the open phase can now pass it on. See [held keys](held-keys.md).
- **Rule 14 broke catching up.** A replica trusted its limit again once it had one peer's copy, but that peer may now be the one that was never asked. It takes no new fact for a limited key until it has caught up.
- A coordinator passed one replica's `Final` on under its own name, which would have counted twice.
- A watch would spin for as long as one replica differed from the majority, which for a frozen key can be hours. Hence the doubling pause.
- A stranger could put a popular key in debt, and so starve the workflows that read it. A workflow's steps are therefore ranked only by their size.

## What the simulator found
- **Dropping the oldest request is a livelock.** With room for five requests and clients that came straight back, each was dropped for a newcomer just before its answer. Among equals the newest now goes.
- **A resend must add nothing to the log.** Every `Waiting` first waited for a commit, and counted towards its entry's size. A slow group then fell further behind with each resend. Only an admission's waits now.
- Six more came from [simulated overloads](simulating-overload.md#what-it-found).

## What reading the code found
Four of these gave a wrong answer or stopped a node, and none had been found by seeds of `cargo test`.

- **Three ways to lose an acknowledged add**, all through a replica that had missed a seal's commit. Another replica had acknowledged the add before the fence, and this one gave the second acknowledgement afterwards. It could be thawed as an orphan, or
  reopened by a later seal that gave up, or unmuted by a later fence. The second had been there for as long as seals could give up. Whoever reopens a key that it does not hold now asks a majority first, and only an open or sealed phase unmutes.
- A merge into several large sealed keys ended in an outcome that its flow cannot have. A threshold on no keys spun.
- The audit found that an HTTP/2 client could stop a gateway, by hanging up on a write that waited for a ping. Its id was used again while still on a list. The simulator never uses an id twice.

## Expensive keys
The attack is 300 declined checkouts a second of 300 full carts, beside 80,000/s on 8 cores. These are single short runs.

| | honest checkouts, p99 ms | stock reads, p99 ms |
| --- | --- | --- |
| Debts at the gateways alone | 1,655 | 50 |
| Also rule 12's turns at the leader, and a take charged for each key | 56 | 14 |

A gateway's credits come back at admission, but a full cart's cost comes later, and some 200 such workflows were in the leader at once. Only the leader can count those.
That helps only once a key has been seen. **A first wave of expensive keys is not held back**: 1,000 full carts in 9.5 s gave honest checkouts a p99 of 174 ms before this change, and 1,172 ms in the one run after it, with the leader's core full.
We did not find out whether the change or the host made it worse. The leader learns the cost at the seal, and could give up there, but `unavailable` is a final answer, and honest large carts would get it too.

## What is left
The aim was to halve the limiters and the tuning constants of `node` and `server`. **Neither was halved.** This compares 83db6c3 with f2c1655.

**Limiters went from 28 to 26**, or to 20 without the six that came with HTTP/2. A limiter here is a rule that delays, refuses or drops work because there is too much of it. The earlier count of 28 left no list, so
this one was made afresh, and may not be of the same 28.

| | Removed | Kept | Added | Count |
| --- | --- | --- | --- | --- |
| The edge | accepts in an iteration; the window of requests; early refusals; the spread of `Retry-After`; the queue for uploads; the buffers' budget | the queue, with its work in an iteration; the limit on connections | the filter on SYNs | 8 to 3 |
| HTTP/2 | | | the allowances for reading, for refusing and for writing; the limit on streams; rank; debt | 0 to 6 |
| Callers | requests for each role; bytes for each role; the budget for reads; resends timed by the shard's delay; the brake on a silent peer | the probe before a write | credits; keys' debts; the account of memory | 6 to 4 |
| Leaders | the retry scan's rate; the limit on resumed workflows; the rate of polls; the retry window; the limit on calls | the limit on workflows; suspension; the limits on proposals and on waiting reads | the rate of looks; their share of memory; the run queue; services' windows | 9 to 8 |
| Replicas | | rules' passes in flight; their backlog; the disk's flag; ignoring the network; messages held for a fetch | | 5 to 5 |

The limits on workflows and on rules now draw on the one account. Time limits and the sizes of single messages are not counted. Nor are thirteen limits on transport and background work, all of which remain: the outbox, links' queues,
dialing, batches for hubs, the intervals of iterations and of syncs, anti-entropy, snapshots, reports of frozen keys, the disk's throttle, checkpoints that wait for compaction, scrubbing, and deleting files.

**Constants went from 227 to 228.** These are the `const` items outside tests. Literals and the fields of `Tuning` (11, then 12) are not counted.

| | `node` | `server` | Both |
| --- | --- | --- | --- |
| Tuning: times, rates, limits and sizes that could be otherwise | 89 to 81 | 90 to 83 | **179 to 164** |
| Estimates of the memory that something takes | 3 to 8 | 1 to 3 | 4 to 11 |
| Others: units, tags, texts, and what a format or protocol fixes | 24 to 26 | 20 to 27 | 44 to 53 |

Of the tuning constants, 46 went and 31 came, counting one that only moved or was renamed as both. Nine of the new ones are for HTTP/2.

## What it costs
**CPU for a request is unchanged, within the noise. The passing rate is not shown to be unchanged**, since the tail near the limit may be longer.

`83db6c3`, from before this design, took turns with `f2c1655` (with `a8cb1f3` at 175,000/s) under the standard traffic, on 8 cores of a quiet 32-core EPYC virtual machine. Both had the newer generator.
The runs are **shorter than the rules ask**: 300,000 carts, 4 s of warm-up, and 15 s at the two lower rates or 12 s at the others. Each cell has three runs in order. None broke a promise.

```sh
bench/compare.py --system becalm --carts 300000 --warm-up 4 --seconds 15 --rate 120000 160000    # and with --checkout ../old
```

| Rate | | Verdicts | p99, ms | CPU µs a request | Medians for gateway, cart, checkout, stock |
| --- | --- | --- | --- | --- | --- |
| 120,000/s | before | pass, pass, pass | 6.0, 6.0, 6.0 | 47.6, 48.3, 48.6 | 19.7, 10.2, 10.5, 7.9 |
| | after | pass, pass, pass | 6.2, 6.0, 6.1 | 48.4, 47.7, 48.4 | 20.2, 10.1, 10.3, 7.7 |
| 160,000/s | before | pass, pass, pass | 7.9, 6.9, 9.7 | 40.0, 39.5, 41.6 | 18.3, 8.7, 7.4, 5.5 |
| | after | pass, pass, pass | 8.6, 11.1, 10.8 | 40.2, 41.6, 41.3 | 19.6, 8.6, 7.3, 5.5 |
| 175,000/s | before | miss, pass, pass | 4,391, 17.8, 10.6 | 40.9, 37.6, 38.1 | 18.6, 7.7, 6.7, 4.9 |
| | after | miss, miss, pass | 22.8, 36.4, 11.7 | 37.9, 38.2, 37.6 | 18.2, 7.9, 6.7, 4.8 |
| 190,000/s | before | miss, miss, miss | 2,195, 1,163, 20.5 | 38.2, 37.2, 35.4 | 19.9, 7.4, 6.2, 4.1 |
| | after | miss, miss, miss | 63, 74, 63 | 36.8, 37.8, 36.3 | 18.6, 7.6, 6.2, 4.4 |

At the two lower rates the p99 is of views, adds, removals and stock reads together. At the others it is of the worst of those kinds.

- Both commits reach their limit at about 175,000/s, where the busiest gateway uses over 80% of a core. Three runs cannot tell two passes from one.
- At 160,000/s the p99 was higher after than before in each of the three pairs, by 0.6 to 4.2 ms, though the ranges overlap.
- Past the limit, the old commit's p99 went to seconds in three runs of its four misses. The new one's stayed under 75 ms, but its p99.9 reached 1.9 s twice.
- At full length, `a8cb1f3` [passed 160,000/s in only one run of three](http2.md#the-rate-on-8-cores). The old commit was not run at full length beside it.

## Options not built
| | |
| --- | --- |
| Replicas keep the waiting request, and run it at the thaw | It saves two hops, but a replica would hold bodies, and land merges whose clients have gone. |
| A gateway joins repeats of a request to one RPC | Repeats already share the workflow at its leader, and cost one message a second each. A client that tries again goes to another gateway, having hung up on the first. |
| A fixed window | One that lets a leader carry 40,000 workflows a second on a slow network is a queue of 400 ms at a leader that can do 10,000. |
| A window set by the caller from round trips, as in TCP Vegas | Each caller must guess the round trip of an idle shard. The receiver knows its own delay. |

## A seed that still fails
Of 32,000 fresh seeds over nine programs, `ledger` 9001383 breaks "a workflow does only what its log accounts for". A leader is resumed from an image of its memory, and begins again an increment that was
already logged, for two workflows that have since finished. Increments are idempotent, and every answer was given before the fault, so the judgement may be what is wrong. That is not proved.
[It was the judgement](bugs/faults-of-the-tests.md), though the increments were not the logged ones: they belonged to other events, under numbers that were used again.

## The rules in 0.2.0
The manual says [what an operator should do](../docs/operations/overload.md). These are the mechanisms behind that, with their constants.

| When | What happens | What you see |
| --- | --- | --- |
| A gateway has more requests than its core can serve | The excess stays unread in its sockets. Once that queue has stood for 50 ms, the newest are served first | `becalm_requests_shed_total` rises |
| A shard has more than it can serve, or is slow or down | Each caller may have only so many *credits* in use there. The shard lowers that number while its loop takes over 8 ms. The excess waits at the callers, and requests for other shards pass it. Each request has a *rank*, which decides its turn at all of its steps, so those that are begun are mostly finished. The rules of all of a shard's replicas count as one caller, so derived facts may lag | `becalm_credits_granted` falls there, and `becalm_queued_total` rises at its callers |
| One key is very busy, or very expensive | It runs up a *debt*, which halves every second. Keys in debt queue behind the others, and those deep in debt share what is left equally. Expensive requests leave the others at least a quarter of the credits, and so do a busy key's while its shard is short of time or slow to answer. Otherwise they leave a sixteenth, and as many more as the others have lately lacked | Only that key's requests are slow or refused |
| A node is short of memory | Connections, requests, reads, answers, workflows and rules share one budget. Whichever has more than an equal share gives some back. A gateway drops the requests of the key that holds the most | `becalm_flow_bytes` is at a quarter of `memory` |
| Clients ask for large keys or large answers | A node makes such an answer only when it has room for it, and its caller otherwise asks again. A message of over 512 KiB travels in *pieces*, at its receiver's pace, and shorter ones pass it | Only those requests are slow or refused |
| Many workflows seal or read large keys at once | Those that have grown share half of the memory for workflows. The others wait their turn, with their keys frozen, and once they would fill that half again no more are admitted | Those requests are slow or refused, and are not told `unavailable` |
| An external service has more calls than it can take | A workflow that would hold keys while it queued for the service is not admitted until there will be a place for it. One that chooses its service after a seal, a read, a fold or another call waits for all that it might choose | Its client waits, and may get 504. `becalm_calls_in_flight` is at its limit |
| A request meets a frozen key, a threshold or a running workflow | It holds no credits and sends nothing, but for one reminder a second, until it is woken | |
| An answer's JSON is longer than a gateway's buffers may be | It is sent all the same, and has 10 s to be read. Two may be under way. A third cuts one of them off: the one whose client is behind the pace that would finish in time, or else the loser of a draw that is weighted by how much each has read | That client's connection is closed, or its stream is reset |
| A client hangs up | Its request is forgotten at once. What it had already sent may still take effect. Closing only the sending side of the connection counts as hanging up, as it does for nginx | `becalm_hang_ups_total` rises |

A gateway accepts up to 128 connections in each iteration of its loop, and their requests join the same queue as all others. If connections come faster, and the kernel's backlog is half full, it accepts
them all and stops listening until it has caught up, for 0.9 s at most. Attempts to connect are then **refused at once**, so nothing was sent and the client can try another gateway.
Connections that displace other work are rationed by a token bucket: 8,192 at once, then 2,000 a second, and as many as the gateway has idle time for. One that is closed by a client who has had all its answers costs nothing. When that is used up, a backlog of 512 counts as full,
and the gateway listens again only once it has earned what it took in, or the 0.9 s are up. So a lasting flood takes little from the connections that it has. Those that complete their handshake just as it stops listening are reset.
A gateway that has as many connections as it may, none of them idle, resets those that have waited in the backlog once the first has for 0.9 s.
Handshakes of TLS have a queue of their own. They and the open connections each get half of an iteration, and whatever the other leaves.
