# Splitting and merging shards

[The model](resharding.md) gave the rules of a *recut*. This entry says how the runtime keeps them, where it departs from the
design, and what the simulator found. The steps themselves are at the top of [recut/mod.rs](../crates/runtime/node/src/recut/mod.rs).

## The layout
A layout keeps every shard that there has ever been, with its range, and every recut with its sources' votes. So no id is used twice, an operation that an
earlier release named by its group can still be routed, and every node can tell from the layout alone how an heir begins (`lineage.rs`).
The price is that the layout, and each node's tables by node id, grow with every recut and never shrink.

A running node is given a new layout as an input. Every request is safe to repeat, so one that is under way only changes its receiver. A quorum begins a new round,
and a take of several keys is divided again. A retired source answers any packet with its layout's version, from which the sender's host knows to fetch the map.

## Closing
| Option | Verdict |
| --- | --- |
| `Close` and `Reopen` as entries of each group's log, as in the model | Snapshots must carry them, a change of members can still follow them, and to reopen needs a majority and a leader in every group. |
| **Each replica stops leading, and votes with the ends of its logs** | Chosen. A commit needs equal votes from all replicas anyway, which shows that nothing else was committed. No group stores anything about it. |

A replica votes only when its peers have said that they would vote alike, because once it has voted it helps none of them to catch up. One that has not voted within a second
opens again, which is well within the three seconds that a step waits. One that has voted waits for the decision, or for word of an abort from any peer.

A replica refuses while it is catching up or its shard is held. It also refuses while a workflow in memory has a take or a fold that format 18 or 19 named,
since that name follows from the group that runs it. Such a workflow soon ends or is suspended, and a suspended one has its names written out.

## What an heir has
A source that retires does not write a checkpoint, which could take seconds. It logs what that checkpoint would have had, its *tail*. The host has copied the last checkpoint
beforehand, so only the tail is handled in the pause. Building an heir needs no program.

| State | In the heir |
| --- | --- |
| Lattices, fences, parts, counters, values, answers, stored journals, marks | Copied by partition. Frozen keys are mute, as after a restart. |
| Digests | Computed anew during the copy, since an heir has other buckets. |
| Raft's log | A snapshot at index 1, in the sources' highest term. So numbers and fencing tokens only rise. |
| Deduplication records | Divided by key. |
| Watermarks | United. A hold or a fold's outcome that another source's watermark passes is moved to the store. |
| The directory of suspended workflows, their folds, stored holds, findings | Rebuilt in each group's first partition. The first leader refills the calendar. |
| Forced recoveries | Kept for each run of partitions. |
| Reservations | They keep their sources' nonces, which the layout has by range. |
| Incarnations, clocks, sure time | The latest, the greatest and the least. |
| Rules' backlogs and sweeps | Divided. A sweep that was under way begins again. A recut of a rule's target begins none. |
| What the sources had witnessed | United. |

The builder matches every `Space`, `Name` and `Meta`, and every field of `Resident` and `Identity`. New stored state does not compile until it has a fate.

The model lets an heir skip its probation if its source has not restarted. Here every heir has one, which is one rule less. It costs a round trip when all witnesses answer, and 0.7 s when one is silent.

## Wrong guesses
The simulator found the first three.
- **"A merge can take the latest of its sources' forced recoveries."** Terms of different groups have nothing to do with each other, so that put sound workflows in doubt, even between two groups of one shard.
- **"Two workflows of one shard will hardly ever have the same number."** Heirs of one split begin in the same term, so after they merge again it is common. Operators' commands now send the partition,
  and a page of the listing never ends between two such workflows.
- **"A key whose stored bytes are unchanged has the same digest."** The head of a long value can stay the same while its parts change.
  The server's store says which keys were written. The simulator's must know a head by its bytes, and at first missed one behind a stamp.
- **"All that waits for a shard goes through the caller."** An export asks for listings by itself, and would have asked a retired shard for ever.

## Tests
`becalm sim --recut` splits and merges amid all the other faults, and a plain search adds one such seed for every eight. Recuts are drawn from a stream of their own, so other seeds are as they were.
Quillmart passed 11,000 seeds, and 1,500 with its roles combined. Sixteen other programs passed 250 or more each.
Of random programs 0 to 23 and their edits, at 30 seeds each, [one seed fails](bugs/faults-of-the-tests.md#blind-spots), and does so without recuts too.

| Planted bug | The first seed that finds it |
| --- | --- |
| `HeirForgetsWatermarks`, `HeirLacksTheTail`, `HeirNumbersBeginAgain` | 0, 1, 4 |
| `HeirForgetsDedupRecords`, `WritesAfterVote`, `RestartForgetsCommit` | 23, 11, 51 |
| `HeirForgetsRuleBacklog`, `RetiredSourceServes` | 144, 454 |
| `HeirHasNoReminders`, `MergeSpreadsDoubt` | 259, 1369 |

On real processes, [every fixture](../crates/tools/cli/tests/fixtures/README.md) of formats 18 to 20 passed its checks after a split and a merge with its workflows in flight. The two older `recovered` ones first waited
30 s, until their workflows with old names had left memory.

The simulator never loses the map. It rolls back no machine's memory during a recut, and no machine to a source that it has erased; a scripted test does the latter.
After the votes it neither unmounts a volume nor loses only an anchor.

## What it does not do
- **Every replica of every source must be up.** If two machines lose their sources after the votes, the heirs need a forced recovery, as the sources would have.
- **The pause grows with the suspended workflows and the spilled marks**, which are counted again in it. The tail is held in memory, and is as large as a checkpoint.
- **Replica *i* of each source of a merge must be on one machine.** Stored keys do not depend on the index, so any pairing would keep majorities intact. But readings of clocks and the baselines of sweeps go by index.
- An heir does not look for forgotten takes that have the old names, by group.
