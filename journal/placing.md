# Placing nodes only where they fit, and always having a way on

The planner placed nodes by the map alone. So a replica moved to [a machine with old binaries](bugs/921-scale-moves-to-a-machine-that-cannot-run.md), and a spare could be called up with a full disk.
And a machine that answered, but could do nothing, [could not be removed](bugs/1563-full-disk-cannot-be-removed.md). The code is in [fitness.rs](../crates/tools/agent/src/plan/fitness.rs) and [replacement.rs](../crates/tools/agent/src/plan/replacement.rs).

## The rules
1. **Every edit that places a node is tried first,** whether it starts a gateway, opens a move or a recut, or replaces a machine. The machine's agent runs the node's own binary with `--check`, on the map as it would be afterwards.
   That reads the cluster file, the settings, the environment and the certificates.
2. **The node must be like one that runs:** in the versions that it carries and serves, its consent, its release and its seed. Its clauses must cover that node's data. A node that serves clients is compared with those that do.
3. **The disk must take all that is on its way to it,** and still have the margin below which replicas refuse writes. `scale` asks for more at the start, so that an estimate seldom stops a change half way.
4. **A long copy is followed by another check.** A move is then called off, and a recut waits.
5. **What cannot be moved off a machine that an operator has left out starts blank elsewhere,** if a majority of its shard is healthy without it. Nothing that answers is given up unasked.

## Options
| Question | Rejected | Why |
| --- | --- | --- |
| How is a machine's fitness known? | Comparing checksums of its binaries | It says nothing of settings, secrets or certificates, and machines may differ in their processors. |
| | Starting a gateway there first | A cluster of fronts has none, a spare must not serve, and a gateway reads other settings than a replica. |
| | Putting it in every report | Reports come twenty times a second, so it would have to be cached, and could be stale. |
| Does `scale` wait while an edit is rolled out? | Refusing while the nodes' builds differ | A machine that dies during an upgrade holds that up, so it must be possible to remove it. |
| How does a full machine take part? | A file that keeps room for the map | Whatever filled the disk takes the room as it is freed, and a disk may also be read-only. |

## The attack on paper
| Attack | What stops it |
| --- | --- |
| The replica that was given up still runs. | It is like one on a paused machine that wakes. Peers that have the map refuse its generation, and the blank replica needs every peer. |
| It had just moved, and only its source knew. | The blank one has a higher generation. That is one lost disk. |
| Most voters' disks are full. | Nothing: the map cannot change. `scale` names the disk. |
| The binaries are swapped, or a port is taken, after the last check. | The node stays down until that is put right, or the machine is left out. |

## The simulations
[The agents' simulation](../crates/tools/agent/src/simulation.rs) runs their own agreement, wishes, turns and judgement of leftovers. The tending of folders, the handover of a move and the nodes are a model, so it shows nothing about that code.
[That of backups](../crates/tools/backup/src/tests/simulation.rs) runs the real uploads and drops in a folder, with no cluster. Each old fault was put back by itself, to see that it is caught:

| Put back | The first seed that fails | What it says |
| --- | --- | --- |
| No check of binaries or space | 1 | A node does not fit its machine |
| No check of ports | 1 | The same |
| An agent that cannot save the map is never given up | 5 | The change never ends |
| Nor is a replica that stays down | 1 | The same |
| A cancelled move blocks the next change | 137 | No list is accepted |
| A leftover goes once its successors are ready | 7 | A key is in no folder |
| A reverted ledger keeps its number | 0 | Two maps have one version |
| A backup ignores new claims | 5 | The latest cut is not listed |
| A dropped backup's manifest counts | 6 | A listed backup cannot be loaded |
| A drop ignores what backups need | 7 | A listed backup lacks a file |
| Doomed names are ignored | 2 | The same |

`cargo test` runs 40 seeds of the first, and 20 of the second. At first the agents' simulation caught neither the deletion nor the reverted ledger, since random faults seldom lined up. It now has a fault for each.
It also found two maps of one version where every machine that knew of the first had lost or reverted its disk. Nothing can prevent that, and it no longer counts.
