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
   replica waits, and no majority is caught up. In one batch of its log it then
   - takes the life that it offered, if it was waiting, and declares itself caught up;
   - supersedes each peer's life and offer with a *vacant* life, a number that no replica ever takes;
   - commits its whole Raft log, if it has one, and makes itself the group's only voter, in a term above any that the cluster has heard of.

   The peers join by rule 3, and become voters once they have been heard in their new lives. No workflow or counter is served
   until the voters are a majority of the shard. `becalm init` is this command, for a shard whose replicas are all blank. Forced recovery is the
   same command for any other, and accepts the loss of what only the missing data had.
6. **Terms outlive a shard.** Operation ids and fencing tokens follow from the term, and other shards remember them. So each replica logs the
   highest term that it has heard of from anyone, and tells its peers. The command passes on the highest that a majority of every shard reports.
   A caller forgets a shard's leader when that leader's life is superseded.
