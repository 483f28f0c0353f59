# Coming back with an old or empty disk

What this says of first starts, missing volumes and `refound` has been [replaced](starting.md).

## The problem
To its one reachable peer, an intact node and a rolled-back one look the same. The first must serve at once, and the
second must not. The design's answer, lives and an anchor, is built as written, with these decisions on top.

**Frozen replicas only fence.** `models/seal.rs` proves two variants safe. In the design's, a frozen replica still
vouches for what it holds, which needs a `mute` flag after a catch-up and a write-back before "sealed" may be said. In the
other (`disk-only-fences`), a frozen replica counts for fences and nothing else, and then one sealed replica may speak
for all. We built the second: two fewer mechanisms, and the price is that a read which meets a checkout waits for it,
which the contract allows.

**A life is (epoch, randomness, slot)**, and is also the raft member id. Asking the peers for "the last life plus one" is
not enough: a node that loses its disk twice could be given the same number twice.

**A first start is a catch-up.** A node cannot tell a new cluster from a lost disk, so it does not try. Each of the three
pulls nothing from the other two. The price is that a new shard needs all its replicas once.

**Only the first replica founds the group**, and only when both peers say, knowing its present life, that they have never
had the group's state. If each founded it from the lives that it knew, a disk lost at that moment would give two
different first configurations. If the state is lost on two of three, the group stops rather than start again empty.

**An old disk is not wiped.** Its facts are true, only incomplete, so catching up compares digests and pulls the rest.

## A whole machine rolled back
Its anchor agrees with its data, so only another node can know. At first peers echoed, in their heartbeats, the furthest
position that they had seen, and a starting node gave them 200 ms to object. That failed twice over. The 200 ms were counted
from before the log was replayed, so a long replay used them up: 546 of 6,336 reads lacked an acknowledged write. And a
snapshot that includes memory never starts at all.

A longer wait would have mended the first and not the second. Instead **every node is a witness** (`witness.rs`). Each
packet's header says how far its sender's log has got, and how far it has seen the receiver's get. Whoever was acknowledged
a write therefore exposes its loss with the very next packet, before that packet is handled. A witness also ignores a later
process that began short of what it saw, so the evidence cannot be overwritten by writing past it. It never ends a life by
itself, since the packet may only be a late one from an earlier process: it echoes, and the node compares. This costs about
25 bytes a packet.

Probation remains, for callers that are no witnesses. It counts five calls on the peers, and not time, and only once the
node's own disk lets those calls out.

What is left: a machine that resumes with its memory can answer a caller that is no witness until a witness's next packet,
at most a heartbeat later. To close that would take leases, and so right clocks.

At first it was also missed altogether if it had by then written past all that any witness saw. We took that for too rare to
mend, until one seed in 10,000 (oddments, 21,573) left a leader with another log than its followers, for good. A replica whose
clock leaps now speaks as a new process, so witnesses compare what they saw with where it was when it woke. It also numbers its
questions afresh: under a harmless mutant, one seed had a resumed node take a late reply about one key for the answer about
another, and write it back there. All this still misses
one whose clock goes back with it, and is not set right before it writes.

## A volume that is not mounted
One start with three empty volumes used to wedge a shard for good. Each node took a new life at once and wrote it to its
anchor, so that the real data, when it was mounted, counted as stale.

Refusing to start on an empty folder was the first thought, but a lost disk looks the same and must heal by itself. Keeping the
old anchor until the new life has caught up is not enough either, because peers have recorded by then that the old life is
over. So **a node whose data falls short of its anchor writes nothing** until a majority of its shard has answered that it has
its own data. One missing volume then heals as a lost disk does, and two or three wait to be mounted. It also mends a wrong
answer that nobody had reported: with two volumes missing, lattices used to go on from the third, which may lack what the
other two acknowledged. That now takes `becalm refound`, as a consensus group always did.

The first version believed any recent packet from a peer, and a scripted test fooled it with packets that were still in
flight from before the peer's own restart. Now the peer must echo the life that the waiting node would begin.

## A snapshot that outlasts the log
A follower took the leader's base, copied the keys, and then needed every entry since the base. If the copy took longer than
the leader kept its log, it began again, for ever. Keeping eight times as much log during a copy only moved the limit.

| Option | Why not |
| --- | --- |
| Keep the log until the copy ends | Memory grows with the store's size times the rate of writes. |
| Join the group first, and copy the keys behind | A member that counts for commits but cannot lead can leave the group with no possible leader after one more fault. |
| **Each piece brings the writes to the pieces before it** | Chosen. The leader keeps one round trip of log, and the base comes last. It also has one message fewer. |

## Repair
Replicas keep a digest for each of 2^18 buckets, and for each peer a queue of the buckets changed since they last agreed.
Options turned down: a Merkle tree (under load every inner node differs, always), and a list of missed keys for each peer
(unbounded while the peer is down). A bucket must differ at two offers in a row before it is sent, or writes in flight to
a slow replica would be repaired. The unit is a bucket, about 150 keys at 40 million to a shard.

## Consequences must not outlive their causes
A `watch` rule fires on a replica's own facts, and one of those may be on that replica alone. If its disk were then lost,
the consequence would stay and the cause never appear, which the single program cannot do. So the forwarder first saves
the key on a majority.

## When two are lost
The group then stopped for good, which is safe but left an operator nothing to do. `becalm refound` has the last member
commit its whole log, followed by changes of membership, much as etcd's `--force-new-cluster` does. Four things were
settled by reasoning before it was written:

- **It is a command to a running node, not a flag.** A flag left in a unit file would act at every start, and a starting
  node cannot know that the group is dead. A running one can: it refuses unless most voters' lives have ended and every
  peer says that it has none of the group's state. So no second log exists to disagree with.
- **The successors are added in the same step.** A group of one would acknowledge writes on one disk.
- **The term jumps by 65,536,** since workflow numbers and fences follow from it, and the lost members may have had later ones.
- **A snapshot now erases keys that its leader lacks.** Keys are never deleted, so it used only to overwrite. But a replica
  that lost just its anchor keeps deliveries that the last member never saw, and would count them when it came to lead.

Making it automatic was not considered for long: it forgets acknowledged writes. The simulator does not refound, since its
oracle allows no loss; `crates/node/tests/protocols/refound.rs` and one test on real processes do. Those have three
replicas. The steps for five were followed once by hand, with three disks lost: it was refused while two members remained,
and nothing was lost.

## Repair under load
At 175,000/s, a replica that had been away for 5 to 8 s left the median at 6 ms, not 4, and the p99 at 10 to 25 ms, not 7, for
most of a minute. It had missed writes in about half of all buckets, and each was looked up alone, on both sides, in a
random order: a pass over two tables of the cache and a seek in every run of the store, for a handful of cells.

Differing buckets now go in order, and those near each other are read in one scan. After a killed replica's return the p99 was
8 to 12 ms in most seconds. The two runs differ in another commit too, and after a pause the gain was less clear
([results](../bench/results/faults-at-175k.json)). Repair still runs on the node's thread, and still shows.
