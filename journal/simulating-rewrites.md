# Simulating the rewrites

**The problem.** [The rewrites](rewrites.md) claim to shorten a workflow and to change nothing else, and [the plan](plan.md) claims to know by how much.
The simulator had to check both, and its oracle assumed that nothing happens before its intent is committed.

## Counting hops and syncs
One way is to carry a pair of counters on every message and every sync. But a node batches, so the simulator cannot tell which input caused which
output, and the runtime would have to carry the counters itself. Instead it times one request at a time, in a world where a hop takes 100 µs, a sync 1 µs
and nothing else any time. A checkout that takes 2,408 µs has waited for 24 hops and 8 syncs.

| Quillmart's checkout, hops and syncs | Without the passes | With them |
| --- | --- | --- |
| confirmed | 24, 8 | 18, 6 |
| declined | 24, 8 | 20, 6 |
| out of stock | 22, 7 | 18, 5 |
| of an empty cart | 12, 5 | 8, 3 |

The test takes the most that any request on a path waited for, and that must equal the plan's number. Requests that go one at a time never
end as `unavailable` or `busy`, so those paths' numbers are not checked.

- **The plan counted too much on about 20 paths.** It had two hops for a workflow to reach the leader of its own key, so a `transfer` in `ledger` was
  30 hops and not 24. It had a sync where a key was `sealed` or `full`, and it waited for the commit of an intent whose fence had gone at once. All three are corrected.
- **Housekeeping can add a sync.** Once a second a node saves its clock, and a leader logs a watermark. I first blamed the simulated disk, which does one sync at a
  time, and letting syncs overlap changed nothing. Requests that meet either are left out.
- A gateway pings a shard that it has not heard from for a second, and a leader that has moved costs a redirect. Each is two more hops, which
  the count avoids by starting the gateway afresh, and by waiting for handovers to end.

## Two builds
Each program is emitted with the passes and without them, and both are compiled unless the text is the same. A switch in the runtime that ignored
schedules would have saved that, but would not have run the code that `--no-optimise` emits. Two seeds in five run the optimised build, one the other, and two
draw a build each time that a node starts. In 6,000 seeds of Quillmart, 555 workflows were begun without the passes and finished with them, and 428 the other way round.

Faults at random times seldom fall between a fence and its commit. So a fault can now wait for a *trigger*, which is that a leader begins a seal, or a
commit or release. One seed in ten cuts the leader off from its group at a fence, and one in ten holds up a decision's settlements while clients repeat themselves. Either
may also kill or pause the leader.

## What changed in the oracle
The old oracle passed the new runtime. The danger was the opposite one, that the rewrites would let it pass what it used to catch.

| What is new | What that would have done | The rule now |
| --- | --- | --- |
| A fence goes out before its intent is committed | A leader that seals after an outcome that was lost would be wrongly accused | Only such a seal is excused, and only if some node may be optimised. A workflow that is never admitted, which was not judged at all, may do nothing else that has an effect |
| Orphans are thawed | A workflow that failed to reopen its key would go unnoticed, since the last read would succeed | With no optimised node, thawing is off. As a workflow finishes, no key that it sealed may be frozen at every replica, unless another fence may have done that. And whenever all is quiescent, a replica may have no more frozen keys than its shard has keys with a fence in doubt, which must then be thawed |
| An answer is told before its last step's outcome is logged | A successor ends that step again, later, which would excuse a `busy` or an open read meanwhile | A hold's end counts from when the answer was told, if that is earlier. And no answer may be told before some leader has seen each step end |

At first I checked for frozen keys only when all was quiescent, by when most have been thawed. To test that, I made a new leader drop the release that it inherits.
Of 2,000 seeds, 110 caught it with thawing off, and 3 with optimised nodes. With the check as a workflow finishes, 150 do.

## What it does not show
- With optimised nodes, a key that a workflow fails to reopen is not noticed if some other fence of it is in doubt.
- No planted bug removes the wait of fences behind a seal that has given up. The fault that needs it takes a timeout, a partition and a late packet within the same second.
