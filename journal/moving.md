# The map, the agents, and moving under load

[The model](resharding.md) gave the rules of a move and a recut, and [images](images.md) the means to copy a running node. This entry has what
drives them: who agrees on the map, and what each machine does about it. The code is in [the agent](../crates/tools/agent/src/lib.rs).

## The rules
1. **The agents agree on each version of the map by one instance of Paxos,** among the machines that serve in the version before. A cluster
   has no map until its first change. Data folders go on naming the first layout, so nothing stored is rewritten.
2. **A vote counts only under the ledger that the map names.** An agent whose ledger is lost or copied takes a new number. All voters together are always a quorum.
3. **A map is durable on a machine before any node there takes it.**
4. **A link opens only between the generations that both maps have.** Each hello has its sender's version, and the generations of its shard. A process that is told
   of a later generation of itself exits, and one that is told of a later version stays on probation until it has that.
5. **The source's agent alone decides a move,** and the verdict spreads with no new version. It says `Moved` only while it holds the lock of the replica's folder,
   finds the last image that the replica left, and is told that the destination has staged that very position. Anything else, such as its own restart, ends in `CalledOff`.
   A move has one verdict and one staging, and a second try has a new generation.
6. **Data is staged under another name.** Heirs are recorded as finished, then their sources lose their anchors, and only then are the heirs renamed.
7. **Old data is deleted only once what has taken its place is ready.**
8. **A step begins only while all replicas of its shards are healthy.** The planner keeps only timers, and the command only sets a goal.

## Options
| Question | Rejected | Why |
| --- | --- | --- |
| Where is the map decided? | In an ordered value of a built-in program's shard, as first designed | That shard needs a binary, ports, certificates, a founding and its own moves, and the agents would still need a store and gossip. Paxos for one value is under 100 lines, and a new set of voters is just the next value. |
| Where does the generation travel? | In every packet's header | It never changes on a link, and a hub checks it at its own links. Offers of incarnations never go through hubs. |
| Who fetches the map? | Each node, from the peer that showed a later version | A machine needs it to start and stop nodes in any case. The price is that a node whose agent is dead keeps its old map. |
| Who drives a change? | The command | A command that is killed after the votes would leave groups closed. |
| How does a machine lose a source's anchor? | Stop the source, and truncate it | A front must drain, which takes half a second or more, and heirs would wait for that. Unlinking needs no stop. |
| Whose certificate does a new node show? | Its own | The authority's key would have to be on the machines. It shows its machine's. |

## The attack on paper
| Attack | What stops it |
| --- | --- |
| A proposer dies when a majority has accepted, and has told nobody. | Agents report that they are in doubt, and the planner proposes again, which finds that value. |
| A replica is started by hand between its last image and the verdict. | A start deletes the images, and the agent reads them only under the folder's lock. |
| The destination restarts after it has said that it is ready. | It finds its staged anchor, touches nothing, and asks for the verdict. |
| A source is replaced while only the destination knows of `Moved`. | The replacement has a higher generation. It is one lost disk. |
| A dead machine is given up while a replica is on its way there. | Its moves must have their verdicts first. |
| The agent is started with another machine's folder, and takes the data for leftovers. | The ledger names its machine, and a new ledger refuses a folder with another machine's nodes. |

**What is open.** A machine whose disk is reverted in place, during the one version that is being decided, can vote twice. The model's rule that a source's probation asks
the destination is not built: a source that is rolled back past its verdict is exposed by the generation in its peers' hellos, or else exposes the destination by the positions that its witnesses have seen.
A majority of lost ledgers is mended only when every voter answers again.

## Wrong guesses
- **The map has no seed, and I gave its layout to the builder of heirs as it was.** Stored keys carry their hash, so lattices were split correctly, and a split passed under load. But holds
  are placed by hashing their keys. Heirs took holds of other partitions, their leaders proposed entries that every follower refused, and the groups stopped for good. `Heirs` now checks the seed against its images.
- **Each machine kept its heirs fresh by its own timer,** and the vote needed all to be idle at once. A merge of 3 million carts on an overloaded machine waited 87 s for its vote,
  where the split had waited 21. Nothing made those idle times meet, so rounds now follow the map's versions. But I was wrong to blame them: the next merge took 78 s.
- **Nobody dialed a retired node.** A retired front still awaits answers from heirs that have no link to it, so its drain took 9.5 s, and those requests failed.
- **An agent with a new address started its nodes before the map had it.** On loopback the old address still worked, so they stayed there.

## What was measured
Quillmart under `up`, combined, with 3 million carts (2.1 GiB in all), and the development build of the agent. These are single runs on 32 cores that other work kept at
a load of 80 to 170, and the generator itself lagged by seconds. So they show that the history is clean, and not how long requests wait on a machine with room.

| Flash sale | 1 shard to 4 | From the commit until the heirs are finished | 4 to 1 | The same | Attempts checked; violations |
| --- | --- | --- | --- | --- | --- |
| None | 11 s | 0.27 to 0.40 s | 18 s | 0.26 to 0.35 s | |
| 20,000 requests a second, with timers for rounds | 25 s | 0.58 to 0.84 s | 92 s | 0.27 to 0.54 s | 2,296,477; 0 |
| 8,000 a second | 33 s | 2.4 to 3.0 s | 83 s | 0.24 to 0.45 s | 1,010,965; 0 |

Both runs missed the limits on latency, and in both the traffic had ended before the merge was committed. In the last, refusals began about when the copying did, which
has no throttle and the nodes' own priority. Its merge took only two rounds, so the time goes on the first copy, which has one thread for each heir.
