# Copies for a slow shard

## The problem
On 30 machines, [one slow cell collapsed](where-the-time-goes.md#why-360000-checkouts-were-still-unavailable), and took a tenth of all checkouts with it. Its replicas sent 300,000 short messages a second and committed nearly nothing. One that led no group had 97,000 RPCs in flight.

Three things fed that, and `protocols/slow_shards.rs` shows the first two.

1. From its third try, a request for a silent leader goes to every replica, and each follower began a new RPC for every copy. So the leader got three copies, two of them on the links that bring it its followers' votes.
2. Copies for a leader that answers nothing had no budget. Its window shrank at a timeout, but each packet from the leader restored it, and a swamped leader sends many.
3. Work for others took credits from the windows of the replica's own workflows, but never waited for any. So it kept those workflows from their own shard. This is from reading.

## The rules
None decides an answer: each only leaves out a copy, as a lossy network might.

**Work for others** (`caller/coordinating.rs`)
1. It has windows of its own.
2. It is sent once, and keeps its credits until it is answered, or for a timeout and at least 400 ms. Only a hedge, a wake-up or an election sends it again.
3. A follower drops a copy of what it is forwarding, and says nothing.
4. It forwards no more than one grant of its leader's, for all callers together, and drops the rest.

A coordinator of a quorum drops nothing. Its owner asks it only once, under the owner's credits, and would ask all three replicas instead.

**Repeats** (`caller/sending.rs`)

5. Every repeat takes from its window's budget, which is a tenth of the answers and 256 saved up. That now includes settlements, and copies for a silent leader. What is over the budget waits until 900 ms after its last send.
6. A way round a replica is no copy, and is free. That is a quorum's first repeat, or a read's that went through a follower, if a replica is absent or the window is silent; and the first repeat after a relay is found. An election or a disconnection still resends at once.
7. A silent leader's shard gets one more copy in each 100 ms, outside the budget and the window. Its answer tells of an election, or finds a relay.
8. Copies for a silent majority stay outside the budget. No single packet restores that window, so it limits them already.

## What each did
These are scripted runs, in the cluster's own time.

| | Before | After |
| --- | --- | --- |
| Rule 3: a follower's RPCs for 11 copies | 11 | 1 |
| Rule 5: resends in 0.8 s, of 3,000 requests to a leader that cannot commit | 6,204 | 401, before rule 7 took its present form |
| **The price:** until 3,000 requests for a leader that is out of reach are answered through a relay | 200 ms | Under 500 ms |

Then 180 gateways sent one shard 4,000 increments a second. Its replicas pay for each message, and take in all that has come at each turn. "Before" is this code with rules 3 to 7 switched off, so it has rules 1 and 2.

| Least and greatest grant | µs a message | Done in the 3 s after a stall of 2 s: before; after | In the next 3 s | A follower's most RPCs |
| --- | --- | --- | --- | --- |
| 4, 128, as in the test | 150 | 180; 3,499 | 8,013; 7,500 | 228; 64 |
| 4, 128 | 250 | 180; 1,722 | 3,436; 4,546 | 228; 64 |
| 8, 256 | 150 | 336; 425 | 2,888; 5,131 | 684; 128 |
| 8, 256 | 250 | 0; 634 | 2,008; 1,348 | 647; 128 |

With grants of 8 to 1,024, no stall, and 400 µs a message for 6 s, the shard did 1,868 before and 4,434 with rules 3 and 4. In the 4 s after it had enough time again, it did **2,292 and 17,577.**
At 100 and 200 µs nothing was forwarded, at 260 and 320 the two hardly differed, and at 600 the old rules recovered sooner. Rule 5 made little difference in any of these.

**So the model is chaotic, and harsher than the machines were.** In it the least grants of all callers together are up to a second of a replica's time, where on 30 machines they are probably a tenth. The test therefore asserts the bound and the recovery, and no rate.

[On 30 machines](where-the-time-goes.md#with-bounded-copies), no replica then had over 3,352 RPCs in flight, and 9,185 checkouts were `unavailable` where 360,000 had been. With a zone cut off, shards still stalled, for another reason.

## What failed, and wrong guesses
- **Keeping a leader's window small until it answers,** as a majority's is. Forty requests that a healthy leader could never answer then kept all new work from it, and a take gave up. Only copies may be held back.
- **That a copy within the budget is sent.** Those over the budget keep their credits, and the timeout shrinks the window, so it queued behind them. No relay was found for 900 ms. Hence "outside the window" in rule 7.
- **That a relay which has just been found counts as working.** That lasts 100 ms, which is exactly when the held copies look again. Each now tries a new relay once.
- **Leaving out `NotLeader` and `RelayedGrant`** for what is forwarded. They share a packet, and rule 4 bounds them.

## What is left
- A request that has waited 900 ms is still copied, whatever the budget. Without that, requests that can never be answered would keep their credits for ever.
- A least grant for each of hundreds of callers is still a lot for one slow node.
- All callers that need one relay share one grant, so they get less than others of a leader that is short of time.

## Why 630 nodes on 30 machines cost so much
They spent 3.3 packets and 460 µs on a request at 250,000 a second. This is arithmetic on that run's metrics, and nothing was changed for it.

Routing already gives each gateway one shard of Cart, so a busy node writes to about four links in each turn. At the longest interval, of 3 ms, 630 nodes then send 630 × 4 × 333 = 840,000 packets a second, whatever the rate. The run sent 835,000.
Each gateway had 2.5 requests in a turn. The nodes took 355 µs a request, or about 105 for each packet with its wake-ups, and the tunnel most of the rest.

So the cost is that of 21 loops on 8 cores. A longer interval would add to each of a checkout's 20 hops, which were already over their limit. We expected the usual layout, with 9 nodes on each of 69 machines, to be cheaper. [It was not.](where-the-time-goes.md#what-failed-and-wrong-guesses)
