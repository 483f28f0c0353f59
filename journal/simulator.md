# The simulator

**The problem.** The split program must give only answers that the single program could give, whatever fails, for any
program. `becalm sim` runs the generated nodes, unchanged, in a seeded world and judges every run. What it found is in
[bugs-found.md](bugs-found.md).

## Judge the code and the state apart

The obvious oracle searches for an order of all events in which the reference interpreter gives the same answers. We
did not build it. It is exponential, and it is the wrong specification: two concurrent reads of a lattice may rightly
show {x} and {y}, which no single order explains. Instead:

1. **Code.** The runtime traces each operation and outcome. Every attempt and workflow is replayed in the reference
   with those outcomes, and must ask for the same operations, byte for byte, and give the same answer. The oracle has
   its own encoder, written from the tables in `becalm-data`'s documentation. This part judges the compiler.
2. **State.** The outcomes are sorted by key, and each kind of state has a short list of rules about intervals of real
   time (`crates/sim/src/oracle/`). This part judges the runtime. Only ordered values need a search, and it is short,
   since every fold says what it began from and none has an unknown outcome.

The last state is read by swapping one gateway for one whose only flow reads any key. So counts are exact at the end,
and rules are checked at their fixed point, even if the program has no request that shows them.

**Traces come from the log, not from the leader.** At first the leader traced a workflow's outcomes once its answer was
committed. Reading the code showed that a leader can die between the commit and hearing of it, and the next has nothing
left to say. Now each replica traces what it applies. That made the runtime shorter, and checks that replicas agree.

## What makes a seed find something

- **Each seed uses only some kinds of fault,** and in two of five one kind dominates. Six faults in ten strike within
  100 ms of a request, and three in ten just after the last fault ends.
- **Requests come from the types,** from small domains shared by name. A key that can be sealed drifts through the run,
  or else most requests would meet a sealed one. Most runs open by merging into every plain key. In 100,000 seeds
  of Quillmart, 120,000 of 593,000 checkouts reached the provider, and 57,000 found an item sold out.
- **Limits are lowered** to 8 or 3 in two seeds of three, in the reference and the schema alike. 1,024 is never reached
  in a short run. Three of the bugs were at the limit.
- **Packets still in flight at the end are delivered once everything has settled and been reclaimed.**
- **Chance is keyed by (seed, time, node)** and not drawn from one stream, so that dropping one request disturbs the
  others less. Failures with a simple cause shrank to 2 to 17 requests and faults. Those that turn on a close race did
  not shrink well: one kept 57 of about 110.

`crates/sim-tests/oddments.calm` has what the examples lack (five replicas, faults under a hold, workflows at a
threshold, calls that expire). Its first 3,000 seeds found three bugs, two of which Quillmart cannot reach.

Upgrades, wrong clocks, missing volumes and rollbacks came later, as [a second storm](sequels.md).

## Where the simulator was wrong

- It expected every request to finish with one replica cut off for good. But only all replicas together can say `full`,
  as the design says, so a new fact for a full key gets 504 until the replica is back. Such a client (and, if it is a
  workflow that is stuck so, any client) now waits for the replica, and must finish then. Nothing else is excused.
- It treated all shards as settled while any workflow waited at a threshold, and so once ended a run with another
  workflow unfinished. It now asks that the waiting ones be the only ones left.
- It set a timer for a node that was down, which was then never woken.

## Figures

`bench/simulate` at eff26ee, on 10 threads of a busy machine. No seed failed, and every `mark` in the runtime ran.

| Program | Seeds | Seconds |
| --- | ---: | ---: |
| Quillmart | 100,000 | 82 |
| poll, seats, chat, reach | 10,000 each | 11, 7, 7, 7 |
| oddments | 10,000 | 28 |

| In those 100,000 seeds | Times | Seeds |
| --- | ---: | ---: |
| a node started with a bad disk | 68,567 | 35,744 |
| a peer exposed a disk that had gone back with its anchor | 10,143 | 10,143 |
| a read wrote back | 206,611 | 62,730 |
| a new leader picked up a workflow | 34,370 | 17,823 |
| a snapshot came in several pieces | 161,664 | 27,363 |
| the provider saw a key again | 11,279 | 7,088 |
| a late message was turned away by a floor | 10,466 | 7,400 |
| a step gave up | 1,523 | 1,047 |
| a reply came from an ended life | 378 | 196 |
| an expired call was settled by hand | 8 | 8 |

With no faults, 30 nodes send 8.0 packets for each request and 600 nodes 9.0. Idle, both send 12.5 packets a second
from each node. Requests there are sparse, so there is almost no batching: this is the cost at its worst. Twenty seeds
of 600 nodes with faults also passed.

## It can fail

Seeds in 2,000 that catch each bug planted in the runtime (`--plant`), on Quillmart but for the last, which needs rules:

| Bug | Seeds | Bug | Seeds |
| --- | ---: | --- | ---: |
| NoAntiEntropy | 2,000 | NewKeyOnRetry | 134 |
| DeliveryCountedTwice | 1,689 | EffectBeforeCommit | 76 |
| AnswerForgotten | 1,252 | HoldsNotCounted | 73 |
| NoSealLock | 600 | SealKeepsLocalFacts | 70 |
| NoFence | 490 | MarkerDroppedEarly | 69 |
| AckOnOneCopy | 359 | AckBeforeSync | 60 |
| FullOnOneReplica | 274 | ReadWithoutWriteBack | 19 |
| TrustOldDisk | 257 | WriteBackIntoFrozen | 18 |
| CutFromOneReplica | 237 | CatchUpFromOnePeer | 2 |
| RefuseAfterSending | 138 | ForwardingNotDurable | 34 |

`PeekUnconfirmed`, a deposed leader that still answers reads, came later, and at first no seed of 4,000 caught it on the
ledger. It takes a pause, a partition and a read at one moment, so up to a fifth of seeds now add just that (`oversleep`), and
36 of 4,000 catch it. On Quillmart none did: its read of stock first asks a majority for the price, and so hears of the new leader.

Four mistakes of a compiler are caught too: a workflow routed by the wrong key, a rule left out, a commit emitted as a
release, and a merge not awaited. The tests' build script makes them, so the compiler has no switch for them.

## What it does not show

- Three real bugs each showed in one seed of 20,000 to 150,000. There may be rarer ones.
- It runs `becalm-node` and the emitted code, not the server: real sockets, files and threads have their own tests.
- It checks that things finish, not how soon.
- Until a workflow is over, a count may or may not allow for what it [has given back](several-keys.md).
- A front is resumed with its memory only from a moment at which it had no request in flight, and a gateway never is.
- A shard never has two bad disks at once, even with five replicas, unless their volumes were not mounted.
