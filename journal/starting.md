# Starting: a node never guesses that it is new

**The problem.** A node with an empty folder took itself for a new one, or for one whose disk was lost, and an unmounted volume
looks like both. `lost_data`, `had_group`, `fresh` and three cases at recovery tried to tell these apart, and each had a schedule
that fooled it. A cluster came up healthy and empty (D7). A replaced machine counted as one that has its data (D6). Machines that
restarted in turn rebuilt themselves on their bare disks, and their old volumes were believed afterwards (D13). A shard that started
again empty reused terms, and so numbers, that other shards had already put behind them (D14).

## The rules
1. **A node creates neither its data folder nor its anchor.** Without both it does not start, and touches nothing. A command makes
   whichever is missing, and makes it *blank*.
2. **A replica counts only in a life (an incarnation) that its data and its anchor agree on, and that nobody has contradicted.** Any other
   replica *waits*: it is blank, old, damaged, superseded or rolled back, and these are one case. A waiting replica answers no
   request and writes nothing. (One that is contradicted while it runs logs that, so that a restart does not forget it.) It offers
   its peers a new life, which is random and later than any of its own that it has heard of.
3. **A waiting replica begins that life only on the word of others**, in heartbeats that echo the offer, and so were sent after this
   very start. Either a majority of the shard says that it is *caught up*: it has the lattices, and is a voter with the group's state. Or one
   caught-up replica says that the place is *vacant* (rule 5). It then catches up from every peer, as before.
4. **A superseded life never counts again for a node that knows of a later one.** Every node, gateways too, remembers the latest life of each
   replica that a serving replica has named. It ignores packets from an earlier one, and says why, which makes their sender wait.
5. **Only an operator founds a shard**, by one command to one running replica. The replica obeys only if it hears every peer, some
   replica waits, no majority is caught up, and no peer's Raft log is further on than its own. In one batch of its log it then
   - takes the life that it offered, if it was waiting, and declares itself caught up;
   - supersedes each peer's life and offer with a *vacant* life, a number that no replica ever takes;
   - commits its whole Raft log, if it has one, and makes itself the group's only voter, in a term above any that the cluster has heard of.

   The peers join by rule 3, and become voters once they have been heard in their new lives. No workflow or counter is served
   until a quorum of the voters is a majority of the shard. `becalm init` is this command, for a shard whose replicas are all blank. Forced recovery is the
   same command for any other, and accepts the loss of what only the missing data had.
6. **Terms outlive a shard.** Operation ids and fencing tokens follow from the term, and other shards remember them. So each replica logs the
   highest term that it has heard of from anyone, and tells its peers. The command passes on the highest that a majority of every shard reports.
   A caller forgets a shard's leader when that leader's life is superseded.

## What they replace
`lost_data`, `had_group`, `has_group`, `fresh`, the three cases at recovery, the first replica's founding of the group by itself, the
test for a "last member", and the `--restored` flag. A new shard and a forced recovery are now one mechanism, and so are a blank disk, an old
disk, a lost anchor and a rollback. A shard that has lost all three anchors, which had no way out, loses nothing.

## Options
| Option | Why not |
| --- | --- |
| `init` writes a complete replica on each machine, with the group's first members | It has to reach every disk, and it can be interrupted between them. Telling "unused since an interrupted `init`" from "empty because it was cut off" needs a second phase. Founding one replica is one batch of one log, and there is nothing to copy in a new shard. |
| The founder names its peers' offers as the first voters, as `refound` did | A peer that is killed before it has logged that life offers another, and the group then has two voters that never come. |
| The founder sets a flag that lets it admit peers alone | It has to be cleared at the right moment. A vacant life is the same fact, kept for each peer, and it ends by itself when the place is taken. |
| A node may create a missing anchor, since it then waits anyway | Machines that restart in turn without that volume would each write a new anchor on the bare disk, and the real ones would all be stale. |
| A shard that is made again puts a generation in its operation ids | Fencing tokens must also be *ordered* across generations, in lattices that the shard does not own. |
| Terms follow from the clock | A term has 27 bits, which is four years of seconds; and minutes are too slow for a shard that is young. It is also a guess. |

## The attack on paper
A reader who had only these rules and the old code found eleven schedules before anything was built. These changed the design:

- **Founding could destroy a log that was not missing.** With five replicas, or from a blank one, the founder reset a peer that had
  more. Heartbeats now carry the end of the Raft log, and only the replica that is furthest on may found. That also makes a repeated
  command harmless, and leaves one possible founder.
- **Two broken shards blocked each other**, unless waiting replicas report terms too. They do.
- Two were about [clocks](clocks.md#without-estimates).

These were left, and are in the manual:

- A volume that was missing at a forced recovery must be wiped, and never started again. Its lattices may hold a seal that the shard has
  since forgotten. If all three were lost and the new machines' clocks are behind, its life could even outrank the new ones.
- A founder that was in the middle of fetching a snapshot has keys of two moments.
- A disk that is lost while another replica is still joining is a second fault, and needs forced recovery. Nothing is lost by that.

## What it costs
A whole shard that is rolled back, or whose old volumes come back together after each replica was rebuilt, now stops as soon as any
witness speaks. Before, it served. If no node remembers better, nothing can tell, which is the contract's one exception.

## Wrong guesses
- That a witness could record any life that it was shown. A life that the shard itself has not recorded can be lost with a disk and be
  followed by a lower one, and a gateway that remembered the first would then stop a healthy replica, perhaps much later. So other
  shards' lives are learnt only from replicas that serve.
- That a replica could speak as soon as it had chosen its life. A founder that made a voter of a life which a crash then undid had a group
  of two with one member. A replica now sends nothing until its life is synced.

## How it is tested
`node/tests/protocols/volumes.rs` runs all 512 combinations of three replicas lacking data, anchor or both, lost together or in turn and
mounted together or in turn, for a shard of lattices and for one with a group. `founding.rs` kills each replica at each of a founding's first 80
packets. The simulator founds every shard by command, amid faults in one seed of twenty, and hides each kind of volume. It also forces
recovery when only anchors are lost, where its oracle allows no loss at all.
