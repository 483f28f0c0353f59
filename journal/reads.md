# Reads that wait for no disk

**The problem.** Stock reads had the worst p99 at every size, from 8 cores to 600 machines, so they set the passing rate.
One is two reads in a row, and both waited for a sync that had nothing to do with them. The first waited because a
replica held back *every* reply until its log was synced. The second waited because a leader proved that it still led by
committing its next entry.

## A replica's reads
A reply must not show what a power cut could take back. But that is only the key's own last change, and the node's
identity. `Disk::log` notes where each hash of a key was last logged, in a table of 8,192, and where the last record
that bears on all keys was. If both are synced the reply goes at once. A collision only makes a reply wait.

Keeping the position in the cache's item would be exact, but every writer would have to remember it. Here nothing can be
logged without being noted.

A node whose disk has hung for a second stops answering reads too. Otherwise gateways would go on counting it as
reachable, and would send writes that they could have refused.

## A leader's reads
| Option | |
| --- | --- |
| A lease | No round at all, but a right answer would depend on clocks |
| raft-rs's `ReadIndex` | It rides on heartbeats, and each answer to one also reopens the window to a slow follower, and resends to it. At a thousand a second that undoes flow control |
| **A round of our own** (`leader/rounds.rs`) | "Is this still the latest term?", once for a batch. The answer needs no sync, since a vote is durable before it is cast |
| Both reads at once, at the gateway | Not built. The pair could then be one that no run of the single program gives |

The read now sees the applied state, and not the leader's uncommitted changes.

**Measured**, in single runs at 180,000/s with other changes between them: the median of a view went from 4.9 to 3.7 ms,
and that of a stock read from 8.4 to 6.2. Stock reads are still the worst of the four, by about 3 ms at p99.

## What the simulator said
- At once: a round that is lost, and whose caller has given up, stayed for ever. Rounds are now asked again.
- A planted replica that shows unsynced facts is caught, at seed 3,280.
- A planted leader that answers *without* its round was **not** caught in 20,000 seeds. A leader that is cut off steps
  down before the next is elected, so only one that sleeps through an election can be wrong. A scripted test came first,
  and then a fault of that shape ([simulator.md](simulator.md)).
