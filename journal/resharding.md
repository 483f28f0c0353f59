# Moving replicas and recutting shards: the design, and its model

The number of shards is fixed once there is data, and a dead machine waits for a person. This entry has the design that
is to end both, and what [an exhaustive model](../verify/models/resharding/main.rs) of it found. [Another entry](recuts.md) says how the runtime makes a recut.

## The options
| Option | Verdict |
| --- | --- |
| Move ranges between live shards | It balances most finely. But quorums' masks, suppliers and foundings all assume one shard, so it needs joint quorums. |
| Split and merge in place, and move a replica by catching up | A planned move then discards a good copy first, and live splits and merges are two more protocols inside Raft. |
| Many fixed shards, which only move | 9,000 requests a second cost 66 µs each in one cell of three machines, 138 in four, and 270 in eight. And today's clusters have few shards. |
| **Carry disks, and recut closed shards** | Chosen. Quorums and Raft stay as they are, and the hard part is a pure function. It costs a short pause, and twice a shard's disk space. |

A shard never changes: its id, range and node ids are fixed for life, and no id is used twice. So a stale map costs only time.

## The rules
Each name is a case of the model that fails without the rule.

**A move** copies a replica's disk while it runs, and then its log's tail while it is stopped.
1. The map reserves the move's *generation* before the move begins, and a replacement gets a higher one (`GenerationIsNotReserved`).
2. The stopped source decides, in its own log, and the map only records that (`MapDecides`, `DecisionIsNotLogged`). It decides only on the word that
   the destination has its log up to this very position (`ReadyNamesNoPosition`). The destination waits for the decision (`StartsWithoutDecision`).
3. Peers save a generation before they admit an incarnation, and refuse offers from a lower one (`OlderGenerationIsAdmitted`).
4. Probation asks witnesses for the generation too (`ProbationIgnoresGeneration`). It asks the destination of an open move, which drops what it
   has staged unless it has started (`ProbationSkipsDestination`).

**A recut's lattices.** Replica *i* of an heir has all that replica *i* of its source acknowledged, fences included (`HeirForgetsFences`).

5. Replicas vote with the incarnations that they know, and the map commits only if all agree (`VotesNeedNotAgree`). A replica that has voted
   admits no incarnation until it hears of an abort (`PreparedShardAdmitsIncarnation`).
6. Lattices serve until the commit (`LatticesStopWhenPrepared`, `SwitchesWithoutDecision`), of which any node can tell any other (`OnlyTheMapTells`).
7. A machine stops its source, builds the heir, erases the source's anchor, and starts the heir, in that order (`SourceOutlastsTheCopy`,
   `ErasureComesFirst`, `HeirServesBeforeErasure`). A source that is not as it voted yields a blank heir (`BlankSourceYieldsTrustedHeir`).
8. A caller never counts votes of two shards together (`VotesOfTwoShardsAreMixed`).
9. A source that restarts learns the map from its witnesses before it serves (`ProbationIgnoresTheMap`). An heir skips its own probation only if its
   source has run without a restart since it voted (`HeirTrustsRestartedSource`).

**A recut's groups.**

10. A group commits nothing after `Close` (`WritesAfterClose`), and `Prepared` names the index of each, up to which recovery applies (`RestartForgetsClose`).
11. An operation is named by partition, and an heir's numbers are above its sources' (`NameHasTheGroup`, `NumbersBeginAgain`). An idempotency key names no group (`CallKeyHasTheGroup`).
12. A deduplication record is for one operation and one key (`TakeHasOneRecord`, `SettlementHasOneRecord`).
13. A watermark covers only its sender's partitions (`WatermarkCoversSiblings`). A merge takes the higher of two, and first stores every hold and every fold's outcome
    that this passes (`MergeKeepsLowerWatermark`, `MergeDropsHolds`, `MergeDropsFolds`). Suspended folds are counted by their keys' partitions (`FoldsAreCountedByGroup`).
14. An heir has the greater of its sources' clocks (`HeirHasTheLesserClock`), and an offset of `elapsed` for each run of partitions (`StampsHaveNoOffset`).

## What the model showed
| Model | States | Also checked: from every state, this is still within reach |
| --- | --- | --- |
| A move | 30,054 | Adds go on without the map and either peer. Three replicas serve again. |
| A recut's lattices | 685,117 | Adds go on without the map and any one machine. Three replicas serve again. |
| A recut's groups | 8,908 | The workflow ends without giving up. |
| Clocks | 85,184 | |

All the cases take about 20 s. Three things were not in the design on paper, and came out of writing the model.
- **"A restarted source passes probation before it switches" is not enough** (rule 9). A machine is rolled back to a snapshot that has all that its source ever acknowledged.
  Witnesses have seen no more of that *source*, so it passes, and its rebuilt heir lacks what the first heir acknowledged.
- **A source that decides alone can forget its decision**, by a rollback, while the decision is still on its way (rule 4). My first idea was that the destination should
  heed a decision only on a connection that is still open. That fails if the decision is in the buffer of a paused destination.
- **The ban on new incarnations protects more than was thought** (rule 5). A machine that has switched and then loses its disk forgets the map too. If prepared peers let it
  catch up as a source, two sources make a majority beside the heirs.

A move needs no `Prepared` record: a source that crashes before its decision has simply called the move off.

One case first failed for a wrong reason. `ErasureComesFirst` let machine 0 lose its data twice, and the model has only two incarnations for each replica. It now has no other fault.
I read the counterexamples of eight cases; the others were judged only by the invariant that they break.

## What it leaves out
Raft is a reliable variable, and the four models are checked apart. They have one key (two for groups), three replicas and one attempt at a recut. They have no limits or
reservations, so they do not show that a refused attempt is stored nowhere; no rules; no forced recovery, of a shard or of the map; and no time limits. As elsewhere, a rollback of
a whole machine is taken to have a witness in reach.
