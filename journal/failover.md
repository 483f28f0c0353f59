# Changing leaders without being noticed

**The problem.** A leader that was killed was replaced after an election timeout, a second or more, though its peers' sockets said at once that it had gone. One with a slow or nearly full
disk never gave way. And a node had no orderly way to stop, so a rolling restart was a series of crashes.

## The rules

### A leader that dies
1. **The transport gives a hint** when a peer closes its last link, or refuses a new one. The hint may be wrong, late or missing, so safety rests on none of what follows.
   It is a hint too when a follower refuses a pre-vote only because its own log is later.
2. **A follower asks before it acts.** On a hint about its leader it sends that a `Probe`, which a leader answers with a Raft heartbeat. Anything from the leader in its term ends the suspicion.
3. **After 30 ms of silence it starts a pre-vote**, which also ends its own lease. A follower that still hears the leader ignores the pre-vote, as ever. So to depose a live leader, a majority
   must each have had a hint *and* have gone unanswered.
4. **Rivals do not split the vote.** The followers all stand at about the same moment. So for the next 200 ms a pre-candidate gives way to a rival with a later log, or with the same log and a better rank.
   It answers any other by asking again, since its first request may have met a lease. If a message is lost, the usual timeouts take over.

### A leader that is unfit
5. **Each replica's heartbeat gives its fitness**: unable, low on space, slow, or fit. A leader hands over to a peer that is fitter than itself, and to its group's preferred replica only if that is fit.
   Equals never trade places for this reason, so nothing moves while all are slow.
6. **A disk is slow** once syncs of over 40 ms have taken half a second more than the others, and until it has had 5 s of prompt ones. An idle node with a slow disk writes an empty record now and then to find that out.
   Time that the node's own loop took is not held against the disk, or an overload would pass the lead round and round.

### Draining
7. **SIGTERM makes a node unable to lead, and not ready.** Rule 5 does the rest. The node goes on voting and storing until it exits.
8. **The port for clients closes**, after taking the connections that had already arrived. Every response then says `Connection: close`. Idle connections are closed once no request has come for half a second,
   or after 5 s. A fixed wait was the first guess, but a client with a large pool is still working through it then, and a close can cross its request.
9. **The node exits** after that, when it has no connection, no external call in flight, and no group that a majority of the others could take over. After 15 s it exits anyway.

### Readiness
10. **A replica that has started is ready once it has rejoined**: it has heard from a majority, and each of its Raft logs has reached its leader's. Before, it was ready as soon as its own data was in order.
11. **A gateway that is cut off stops being ready.** If a request is followed by a second in which no replica is heard, it pings them all, and after another second it is not ready until one answers.
12. **A replica that is draining, slow or has not rejoined is a last resort**, and says so in every header. Callers choose other readers and coordinators, as they do for one that has lagged.

## What was left out
- **Hints through hubs.** A shard's replicas have direct links, so elections lose nothing. A caller behind a hub learns of the death when it resends, after 100 ms.
- **Passing a call's response on to the new leader.** The successor repeats the call under the same key. A service that holds the repeat until the first attempt is done costs no time. One that refuses it
  costs a back-off. The old leader stays until its own attempts have ended, so that it does not hang up on them.
- **Waiting for anti-entropy before being ready.** Reads repair what a replica has missed, and under load no moment comes at which every bucket agrees.
- **A priority field in packets.** The outbox and the links now share one size, `BULK_BYTES`, which is the priority. A field would need heartbeats in packets of their own, and so more packets.

## What went
The brake on writes to a silent peer (`send_backoff.rs`, with three constants), since credits now bound what a caller sends and resends. It was found necessary with 600 machines, and its removal has not
been tried on so many. `SHORT`, `WANTED_FOR` and `GREETING_LIMIT` repeated other constants. The hubs' failure detector stays: it judges routes, which a node cannot see.

## Measured
All of this was at 5,000 to 10,000 requests a second, on a machine so busy that checkouts had a p99 of about 100 ms with no fault. So it shows that the rules work, and not that the limits are kept.

| Fault | A new leader after | The p99 of checkouts in the worst second |
| --- | --- | --- |
| Leader killed | 60 to 110 ms from the reset of its links | 150 to 360 ms |
| Leader paused | about 1 s | 0.95 to 1.4 s |
| 450 ms for each sync, at one replica of each shard | 0.63 s | 0.8 s. Adds and views were not affected |
| Leader drained | 60 to 110 ms, for 7 to 25 ms of which there was none | No attempt failed. See below |

Two runs with kills and pauses also had stretches of 4 to 8 s in which thousands of requests were refused. In the one that was watched, a gateway had stopped answering while it used a fifth of a core, and the
stretches did not follow the faults. So it was probably starved by the machine's other work.

**A wrong guess.** After a handover, checkouts seemed to take 1 to 2 s. The provider's ledger was losing the time that two calls had shared, and has been mended, but that run has not been repeated. It still counts nothing
for a call whose caller was killed, so after a kill the provider's time is charged to the service.
