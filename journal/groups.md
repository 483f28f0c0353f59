# Several groups on one log

**The problem.** A shard had one Raft group, so one thread did all of its leader's work while two replicas idled. The only way to get more leaders was more
shards, and each brought three processes, three logs and its own syncs and packets. A busy group cost about 0.6 cores whatever it carried, so three checkout
shards were slower than one, while one leader missed at 9,000 to 12,000 checkouts a second.

## The rules
They were written down, and attacked on paper by someone else, before any code.

1. A shard is still three or five nodes with one log, one sync, one link to each peer and one incarnation each. Its partitions are split into up to eight
   ranges, each with a Raft group whose voters are the shard's incarnations. Lattices belong to the shard. Workflows, counters and ordered values belong to a group.
2. The map from partitions to groups is data with a version. Every packet names the version and is dropped under any other. Every message for a group names it.
   A replica ignores a key that is not its shard's, and a leader ignores a request with any key that is not its group's.
3. Every stored key begins with a partition, so a group's state is a range of the store, which a snapshot copies without touching another's. An empty value deletes.
4. A take is one request to each group that owns some of its keys. A settlement carries the take's keys and is routed by the map. A deduplication record names
   its keys, and a hold that moves to the store is stored under each key. No journal names a group.
5. Every number that a leader gives out has its term in the high bits and its group's index in the low three. So a workflow's id is enough to find its group.
6. A replica is caught up when it has the lattices and is a voter of *every* group. A new incarnation empties all of its members.
7. Founding is still one command to one replica. But each group is founded from the log that is furthest on. The founder *delegates* such a group to that peer,
   durably, and says so in its heartbeats, with the log's end. The peer founds it in the batch that begins its incarnation, and keeps waiting if it no longer has that log.
   The founder keeps its own copy, without running it, until the new group speaks.
8. Group g prefers replica g mod n, which has its shortest election timeout. Where a shard has several groups, a leader hands over to that replica once it has kept up
   for a second and says that it can lead. The leader drops its workflows at that moment, and does not lead again in that term.
9. A node's limits on workflows and on retained log are divided among its groups, and each leader says for its own group that it is full.
10. A *front* is a storage node that also runs a gateway, which calls on its own node by packets as on any other. A front that waits for its data, or whose disk
    has failed, refuses requests.

## What the attack on paper changed
| The draft | What went wrong | Now |
| --- | --- | --- |
| The founder empties the groups that it delegates | If the delegate is lost before it has founded them, the second best log is gone too | Rule 7: the copy is kept, and the shard can be founded again |
| A peer founds whatever is delegated to it | It may have restarted with other data since its log was compared | The delegation carries the log's end |
| Only a replica that is caught up invites | A founder with a delegated group never is, so nobody would begin | One that has the lattices invites |
| A snapshot is cut at buckets | Keys now begin with their partition, so all answers under one key would be one chunk | A snapshot is cut at any hash |
| A leader whose handover fails goes on | It would begin its workflows' numbers again in the same term | It steps down, and waits twice as long before the next, until one succeeds |
| A node says that it is full | One full group would have the others' requests refused | A mask, with a bit for each group |
| A leader never forwards within its own shard | With two leaders in a shard, one cut link would stop the requests between them | Any request may be forwarded once |

## What the reading of the code found
A second person read the finished code, and proved six suspicions with scripts (`group_faults.rs`).

| Found | Fix |
| --- | --- |
| **A lost write.** One group still worked on two replicas while the shard needed founding. The third compared its log with their heartbeats, which were older than the write | Where a majority runs, the founder must be one of it. With five replicas the others can still be a majority, so the manual says to stop the traffic first |
| **A late retry,** and calls that only the founder could time although it hands over after a second | [The special rule for a founder's clock is gone](clocks.md) |
| A leader that was cut off from its peers alone, or that could not hear its caller, was asked for ever. The first was an old bug | A leader counts as live only by its outcomes, and not by any packet |
| Of five replicas, one that reached only the leader was handed the group again and again | It must hear a majority |

## What the simulator found
Half of the seeds draw up to eight groups for each role, and four in ten draw fronts, half of those with no gateway (`--groups` and `--fronts` fix the choice).
- **A deleted key came back** (one seed of the first 28,000). A snapshot logged a deletion for each key that the follower had and the leader lacked. But a key that the
  follower had deleted itself since its last checkpoint was not among them, and a restart does not apply entries that a snapshot has replaced. A chunk now logs the range that it erases.
- **A front that was out of service answered an invalid request with 503,** which told the client to try it elsewhere. It now routes the request before it refuses.
- **A new member fetched three snapshots in a row** (one seed of 200,000, with every packet duplicated). The duplicate of a fetch moved the pin on the leader's log past the
  answer that the member had taken. This was an old fault, and cost only time.
- No seed of 2,000 delegated a group by chance, so a targeted scenario arranges that. A founder that does not delegate is then caught by 30 seeds of 1,000.

## What was weighed
- **Groups that span shards,** as in CockroachDB, would spread a lost node's load more evenly. But a node would then have many peers, and [the cost of many peers](before-hubs.md) is what limits large clusters.
- **Founding only from a replica that is ahead in every group** would need no delegation. After a power cut there is usually no such replica.
- **Leaving leaders where elections put them** needs no handover. But a founder begins as the leader of every group, and a rolling restart leaves them all on two nodes.
- **Buckets** for anti-entropy are runs of hashes, and a shard now has only a part of all hashes. So its part is stretched over the buckets by a whole factor, which uses at least half of them.

## What it replaces
`Coordinate` and the `forward` flag of `ToLeader` are one message, `Forward`. The second seed for stored keys is gone, and so is the enum that made a node either a gateway or a storage node.

## What it has gained so far
These are single runs of 12 s on 8 cores of an EPYC, with 300,000 carts, so they show a direction and claim no rate. CPU is in µs for each request.

| Standard traffic | Rate | Verdict | View's median, ms | CPU | of which checkout and stock |
| --- | --- | --- | --- | --- | --- |
| `fbb993e` | 200,000/s | pass | 3.6 | 27.3 | 8.8 |
| gateways, one group (two runs) | 200,000/s | pass, pass | 3.6, 3.6 | 27.2, 27.3 | 8.7, 8.6 |
| gateways, four groups (two runs) | 200,000/s | miss, pass | 3.5, 3.5 | 27.4, 28.3 | 10.0, 10.6 |
| **gateways, one group** | 230,000/s | pass | 3.4 | 21.8 | 6.9 |
| every node a front | 230,000/s | miss | 6.4 | 27.0 | |
| every node a front, three groups | 230,000/s | miss | 5.2 | 28.1 | |
| cart and stock nodes as fronts, and two gateways | 230,000/s | miss | 5.2 | 26.7 | |
| cart nodes as fronts, and three gateways | 230,000/s | miss | 6.1 | 28.2 | |
| `fbb993e` | 250,000/s | miss | 4.2 | 25.0 | 7.1 |
| gateways, one group | 250,000/s | miss | 3.9 | 23.6 | 6.6 |
| five gateways, and not four | 250,000/s | miss, narrowly | 4.0 | 25.4 | 7.0 |

Full-length runs on another, slower EPYC alternated `fbb993e` with `91bf4ff`, three times each. None broke a promise.

| | `fbb993e` | `91bf4ff` |
| --- | --- | --- |
| 125,000/s: runs passed; worst p99, ms | 0; 48, 73, 73 | 1; 25, 72, 13 |
| 125,000/s: CPU | 52.1, 50.3, 48.3 | 45.8, 46.6, 47.6 |
| 165,000/s | none passed | none passed |
| `checkout-heavy`, one generator | none passed at 18,000/s | collapsed at 36,000/s, with three groups |

An hour before, `fbb993e` had passed 125,000/s there three times of three. In three of these six runs at that rate, something stalled for over a second, on both commits. The cause is not known.

**Gateways and one group stay the default.** We had expected fronts to win. But without routing by key, a front saves only one of a view's two messages, and only if its own
shard has the cart. Meanwhile six or nine threads serve HTTP in place of four, so we suspect that each has smaller batches; and a replica's replies wait behind its clients. An earlier
run of the mixed shape passed at 180,000/s where gateways collapsed, but other work was sharing the cores then.

| `checkout-heavy`, three generators | Passes | Misses, by checkouts' p99 |
| --- | --- | --- |
| `fbb993e` | 22,000/s | 27,000/s (231 ms) |
| one group | | 27,000/s (369 ms) |
| three groups | | 33,000/s (131 ms), and 40,000/s (176 ms) |

Three groups carry 40,000/s with all three checkout threads busy, and with a shorter tail than one group has at 27,000/s. But every replica still applies every entry,
so a checkout costs more than it did with one leader. With one generator, runs at 30,000/s and more collapse whatever the service, probably for want of connections.

**The spare follower's larger batches** were built (`e60f150`) and removed. A leader kept its entries for the follower that was furthest behind for up to 8 ms. That saved
about 5% of the checkout and stock roles in one pair of runs and nothing in another, once [syncs were shared](fixed-costs.md). With leaders on every replica, there is no idle node to spare.
One test, which counts packets, fails at that commit.

**What is left.** The profile of a leader is flat: its top line is 4%. Half of the two roles' time is in the kernel, so halving their CPU needs fewer messages and commits for
each checkout. At 250,000/s the gateways' threads are the limit.
