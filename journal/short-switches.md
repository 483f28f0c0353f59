# Shorter switches

A [split](recuts.md) had refused 24,000 requests, and held an add for 4.6 s. The aim is row 10 of `bench/scorecard.py`: each tier grows from one shard to four and shrinks again, at 60% of the passing
rate, with ten million carts. Nothing may be refused, no view or add may take over 500 ms, and nothing over 1 s.

## Where the pause went
A switch has four phases. The sources *vote*, and their groups stop. After the commit their lattices stop too, and each agent *finishes* its heirs' folders. The heirs *start*, and their groups elect those that *lead*.
The row prints the four for each switch. Then comes a fifth, in which the heirs work off what has waited.

| Phase | Time under load, in ms | What it was spent on |
| --- | --- | --- |
| Vote | 75 to 125 | A new connection to each node's admin port, and the agents' agreement on the commit |
| Finish | 110 to 290 | Four writes of tables, of seven syncs each, and the log since the last round |
| Start | 65 to 230 | 45 syncs, 20 ms in which the kernel grew a file table that threads shared, and a zeroed huge page for each new thread |
| Lead | 40 to 410 | Elections, among replicas that started at different times |
| Working off | Up to 3,000 | Callers had timed out, shrunk their windows and backed off, and then served the newest first |

So the pause itself was under half a second, and the callers made it several. We first blamed the syncs. With the data in memory the phases were as long, and half of an heir's start was page faults.

## What changed
**Requests wait unsent** (`caller/switches.rs`). A node that learns of an heir sends it nothing until it has heard from it. The heir remembers who pinged it, and answers the moment that it serves, or that one of its groups has a leader.
Nothing times out meanwhile, so no window shrinks. What has waited is then sent oldest first, with about 2,048 credits in flight. After 1.5 s an heir is treated like any silent shard, so a write is still refused in time if it never starts.

**Heirs start sooner.** They use small pages for their first 3 s, and grow the file table before they have threads.

**They are finished sooner.** An heir gathers its last changes into one table. A source's tables are opened once for all of its heirs, and an agent keeps its connections to the admin ports.

**The last round is shorter.** A round used to run at a low priority throughout, and so took as long as the machine was busy. Each round after the first now has a head start of 200 ms at full speed, and only then yields.
The head start grows fourfold whenever a long round fails to shorten. A checkpoint for such a round is not throttled. The builds are checked at most every 3 s, and the planner looks four times as often once rounds are brief.

**The copy yields more evenly.** It rests after each 32 KB, and entries that a compaction has only moved count too.

**Cells are copied side by side.** The map may have a queue of recuts behind the open one, each on other machines. All are copied at once, and they vote in turn.

## On paper
No rule of [the model](resharding.md) changed, so it was not extended. At most one recut votes at a time, and rule 7's order stands.

| Attack | Why it does no harm |
| --- | --- |
| Votes of a source and an heir are mixed (rule 8), or a batch is in flight | Only a sub-request that has not been tried at its present target waits. It is rerouted as before, and waiting only delays it. |
| An heir is held, or on probation | A gateway still probes a shard before it begins a write. An heir greets only once it serves. |
| The heirs never start | The wait ends after 1.5 s, and the heirs are then suspected at once. |
| An agent is killed, or loses power, with changes gathered in memory | An unfinished heir was always begun again. The gathered changes are written before the mark and the anchor. |
| An old disk | Anchors, incarnations and probation are as they were. |
| A workflow or an erasure is in flight | The builder sees the gathered changes in every read and scan, so it builds the same store. |
| The first recut is aborted or cancelled | An aborted attempt keeps the queue. A cancelled recut drops it, since the queued nodes' ids follow its own, and their folders are swept. |
| A dropped heir's id is given out again | A writer gives up if its heirs' ids have other names in the map. |
| A backup is taken | It sees only committed recuts, as before. |

## What each gained
These are single runs on a shared, busy host that played three machines of four cores. Each history was clean. The longest times are of a view, an add, a stock read and a checkout, in ms.

| Build | Requests a second | Carts | Failed | Longest | Phases of the two splits |
| --- | --- | --- | --- | --- | --- |
| Before | 70,000 | 1,000,000 | 0 | 676, 705, 864, 942 | 89+214+169, 74+183+210+253 |
| Before, with the data in memory | 170,000 | 700,000 | 29,583 | 3,260, 4,047, 1,139, 2,376 | 86+292+212, 105+225+231+414 |
| Requests wait, and heirs start sooner | 170,000 | 700,000 | 0 | 664, 664, 1,278, 1,548 | 102+272+97, 145+350+190+330 |
| And the agent's changes | 170,000 | 700,000 | 0 | 815, 831, 1,065, 1,270 | 80+303+121, 123+330+142+218 |
| And the oldest first | 170,000 | 700,000 | 0 | 799, 745, 1,036, 1,573 | 85+284+120, 148+350+148+192 |

The traffic of the last four ended before the merges switched. So waiting unsent gained nearly all, and the start fell by up to a half. The agent's changes gained nothing that this host could show.
Sending the oldest first took the worst p99.9 of the carts' split to 620 ms, and gained nothing at the other tier's.

Four shards of each tier kept these machines 92% busy, where one had kept them half busy. A merge's rounds then stayed at 4 to 5 s, even at full speed, and slowed requests by themselves.
We had guessed that a longer head start would end that. But one thread copies all four sources, and each round first waited for a checkpoint that was spread over a third of the round before.

The runs after the first two also skipped the syncs of all but a subfolder's own parent. We had reasoned that the other names were durable already. Four crash tests then failed, in one run on an overloaded host. Their messages were lost, and those that were run alone passed, so the cause is not known. The syncs were put back, and all passed.

An agent's `fork` takes 15 to 45 ms for each heir. It could be avoided if a node gave itself its session. That was written and dropped, since the binaries of an earlier release would then stay in reach of the terminal.

## What is left
[A later entry](unnoticed-splits.md) goes on from here.
Heirs are not started, connected or warm before the switch. Reads of cold keys are 40% of their CPU while they work off what has waited. To start them early, a node would have to open its store after its ports, and take over its sources' ports.

The row has not been run with ten million carts, nor on a quiet host. So nothing shows yet that the pause does not grow with the data.
