# Who gathers the majority

## The problem
The design has the gateway talk to a key's replicas itself: 3 packets out and back for an add, 2 for a view. With one
shard that batches perfectly. With 80 shards a gateway has one request at a time for each, and nothing batches. On 12
one-core virtual machines a request took 6.0 messages in 1.7 packets; among 300 processes it took 12 packets. And on those
machines a packet cost about 35 µs at each end, more than all the rest of a request.

## The two designs
| | The gateway | One replica (a *relay*) |
| --- | --- | --- |
| Packets that cannot batch | 4.7 a request | 2; the rest are between three peers, and can |
| Hops | 2 | 4 |
| Needs | the gateway to reach a majority | one chosen replica to be well, and to reach its peers |

Promise 6 is about what the *gateway* reaches, so a relay cannot be the only way. Both are on main: from four shards in a
role a caller tries its relay first, and after 100 ms of silence asks the replicas itself and shuns that relay for a second.
It took little code, since every node already had the calling side of each protocol.

A caller always uses the same relay in a shard. Taking turns would have told it which replicas are alive, for free, but
keeps three times as many connections warm. So an outcome from the relay stands for "a majority answered lately".

What it gains on real machines is in [before-hubs.md](before-hubs.md).

## Wrong guesses
"A relay is just another client, so it is safe" was wrong twice, and both times a check found it within minutes
([bugs-found.md](bugs-found.md)). Two relays of one repeated merge could disagree about `full`. And an outcome does not
always take a majority: one sealed replica answers alone.
