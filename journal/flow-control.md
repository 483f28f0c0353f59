# One flow control

**The problem.** Each overload or attack that we met got a limiter of its own, and there came to be 28. Each refused the newcomer, so whoever got in first kept the room: 17 requests a
second had most of a gateway's checkouts refused. And whatever waited was polled. With a slow provider and impatient clients, 1.7 million requests made 28 million resends, and the passing rate was
under a tenth of the standard one.

## The rules

### Waiting
1. **A replica remembers who waits.** When it answers `Frozen`, it keeps the caller's node and correlation id under the key, in memory. When the key's phase next changes, it sends each of them `Changed`
   and forgets them. The caller then asks again. It does not keep the request, so one that was cancelled meanwhile never lands.
2. **A threshold is a watch.** After a read that falls short, the caller sends the key's replicas a digest of the facts that it saw. One whose facts differ, or that is sealed, says `Changed` at once. Any other
   says `Waiting`, and remembers the caller as in rule 1 until the key changes. One `Changed` ends the wait. There is no race between the read and the watch, since the digest carries what was seen.
3. **A leader says `Waiting`** once an event's admission is committed, and at once to a repeat, which joins the same workflow. A caller that learns of a new leader sends it everything that the old one had.
4. **A wait is a lease.** A waiter asks again every second, and a replica forgets one after two to four. So a lost `Changed` or a restart costs a second, and a waiter that has gone costs nothing for long.
5. A seal that meets a changing lock queues on the lock, and is woken when the lock changes.

### Reading a frozen key
6. **A frozen replica acknowledges what it already holds**: it gives its facts to a read, and says `Stored` to a merge that adds nothing. It takes no new fact, as before. Facts that a majority holds are in every
   sealed value, since a fence reads a majority too.
7. **Except if it is mute.** A replica that catches up takes facts even into a frozen key, so it may hold one that the fence did not see. It acknowledges nothing for a frozen key unless this very process
   saw the key enter its present phase, after it had caught up.
8. **"Sealed" needs a majority.** Otherwise one read could say "sealed", and a later one, from the two replicas that are still frozen, "open". A caller that hears `Final` from one replica writes the seal back to
   those that say anything else, and answers once a majority has said `Final` or acknowledged the seal.

### Credits
9. **Every send needs credits.** A caller has a window for each shard's replicas, and one for each group's leader. A sub-request takes credits when it is sent or resent, and gives them back when it is answered, is told to
   wait, or is due to be resent. So credits are leases, and nothing that is lost or ignored can keep them. A cancelled sub-request keeps them just as long. A coordinator works under its owner's credits.
10. **The receiver sets the window**, in every packet's header. It shrinks the grant while an iteration of its loop takes over 10 ms, since that is how long a message waits for it, and otherwise grows it back.
    A majority's window is that of the middle replica, so one slow replica slows nobody.
11. **What has no credits waits at the caller**, in the one `Queue`: cheapest class first, and newest first once a queue stands. A client's request that has waited 0.9 s and was never sent is refused. Anything else queues
    again. Settlements are the first class, and Raft needs no credits.
12. **A key pays what it costs.** A sub-request costs one credit, a workflow more, and each pays for its bytes. A leader reports what an expensive workflow cost. A key that is expensive, or keeps asking while there is a queue,
    runs up a debt that drains with time, and its debt is its class. Those in debt may use only half of a window.

### Memory
13. **One account.** Sockets, requests, reads, workflows and rules share one budget, fairly. A gateway that is over its share drops the requests whose key has the most bytes for the longest. That is 503 if they wrote nothing, and otherwise 504.

### A full key
14. A merge is not sent to a replica that has left this caller unanswered for a second, as long as a majority remains. `full` needs every replica *that this attempt was ever sent to* to say so, and they must be a majority.
    No copy of the attempt is on its way to any other.
