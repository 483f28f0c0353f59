# Changing leaders without being noticed

**The problem.** A leader that was killed was replaced after an election timeout, a second or more, though its peers' sockets said at once that it had gone. One with a slow or nearly full
disk never gave way. And a node had no orderly way to stop, so a rolling restart was a series of crashes.

## The rules

### A leader that dies
1. **The transport gives a hint** when a peer closes its last link, or refuses a new one. The hint may be wrong, late or missing, so safety rests on none of what follows.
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
8. **The port for clients closes**, after taking the connections that had already arrived. Every response then says `Connection: close`. A connection that is idle for a whole second is closed: by then a
   client that is using it has been told.
9. **The node exits** when it has no connection, no external call in flight, and no group that a majority of the others could take over. After 12 s it exits anyway, which is longer than any request may take.

### Readiness
10. **A replica that has started is ready once it has rejoined**: it has heard from a majority, and each of its Raft logs has reached its leader's. Before, it was ready as soon as its own data was in order.
11. **A gateway that is cut off stops being ready.** If a request is followed by a second in which no replica is heard, it pings them all, and after another second it is not ready until one answers.
