# Growing under load

[Moves](moving.md) and [recuts](recuts.md) gave clean histories, but no run had met the limits: no add may wait over 1 s for a change, and no checkout over 2 s. Copies of little data took up to 80 s, and
shards that a cluster was founded with could not be merged.

## Where the time went
These are single runs on one shared machine, with a load of 80 to 130 on 32 cores, and the development build of the agent. They show causes, and not speeds.

| Finding | Evidence | Change |
| --- | --- | --- |
| After a compaction, the difference of two images is as long to read as the store. It was read three times: for the old digests, the copy, and the new digests. | A merge's rounds took 20 to 30 s, **24 s** and 0.2 s. The second had little to write. | One pass does all three, and the first copy counts its digests as it goes. |
| An order to a node took two new connections, each with TLS, and the sources heard of a commit from a thread that had other work. | 340 ms from the commit until a source had the map. | Connections are kept for a second, and the writer of heirs tells its sources. On real machines it then took 12 to 21 ms. |
| A merge has one heir, which read the old value of every key in four tails on one thread. | About 225 of the 370 ms in which it was finished, by `perf`. On real machines merges took 370 to 1,080 ms to finish, and splits 135 to 460. | Four threads read them. |
| The vote began after five rounds, however long the last had been, and the tail is all that is written after a round begins. | By reading. | It begins after a round of 150 ms. Each round that misses allows half as much again. |
| A machine split all of its shards before it gave any away, and took in all before it merged any. | By the plans: 12 shards where 3 had been. | One split or merge at a time, so 6. |

The changes were not timed one by one, beyond what the table says. The pause now depends on how fast the shard is written, and hardly on its size: an heir of 800,000 carts opened its store in 20 to 110 ms.

## The pace of copying
One rate, 64 MiB a second, holds all that a machine's agent copies: tables that it sends or receives, and the first two rounds of heirs, which also run at a low priority. Logs are never held back, since
a destination must catch up with them. Old data is freed 8 MiB at a time.

My first version kept the low priority in every round, and allowed 200 ms more for each. On a full machine the rounds could then have gone on for minutes.

## Merging shards whose machines are in other orders
A new cluster rotates each shard's replicas, so replica 0 of two neighbours is on two machines. No series of moves reorders three replicas in three zones.

| Option | Verdict |
| --- | --- |
| Stop rotating | It does nothing for clusters that exist. |
| Move through a fourth machine, with two replicas in one zone meanwhile | It lowers a key's zones, and copies more. |
| **The recut says which replica of each source each heir is built from** | Chosen. Any pairing keeps majorities intact. |

Four things go by replica index, and each is translated or forgotten. An incarnation has its index in its low bits. A call's start is a reading of each replica's clock, so the builder rewrites journals, suspended ones too.
A sweep's baseline names the source's node. And a caller's mask of the replicas that it has asked becomes "all", which can only delay a refusal.
The simulator reorders three merges in ten. The exhaustive model has one order only.

## The shape of a grown cluster
With cores, `scale` takes its numbers from the function that `becalm cluster` uses. A test scales each of six lists of machines to each, and requires the same nodes on every machine as a founding gives.
I first preferred a machine that already had a piece of a shard to one that shared other shards with its peers. A shrink then left more different sets of machines than it began with.

## The questions for real machines
On one machine, every replica shares a disk and its cores with the copying, and other work keeps both busy. So only real machines can say:

1. How long do requests wait at a switch and at a move, with 10 million carts, real disks and 70% of the passing rate?
2. Do 3 machines of 8 cores grow to 12 within 10 minutes, with a power cut in mid-move?
3. Does the grown cluster pass 90% of the rate of one that was founded on those 12?

## What real machines showed
Virtual machines of 8 cores in three zones, with a tunnelled network and mutual TLS, of which several lost 15 to 60% of their time to their hosts. Nodes had 2 GiB each. The agent was the **development build**.
Three machines have 3 shards and twelve have 12. Each change ran in a flash sale, routed by key over HTTP/2. Three machines had passed 200,000 requests a second [elsewhere](cells.md). All are single runs.

| Run | Carts; rate | Faults | Took | Longest add; checkout | Attempts; violations |
| --- | --- | --- | --- | --- | --- |
| 1. 3 to 12 | 10 million; 130,000 | A destination's power cut in mid-copy | 175 s | 2,015; 2,441 ms | 32,448,268; 0, by each generator apart |
| 2. 12 to 3, with one thread for a merge | 10 million; 130,000 | None | About 180 s, at 128 MiB a second | Not known | The machines were given back before the check had ended. |
| 3. 12 to 3 | 10 million and those of three trials; 140,000 | The command killed | 265 s, the last 160 at 200 MiB a second. The traffic ended before the third merge. | 3,080; 2,638 ms | 39,009,842; 0 |
| 4. 3 to 12 | 10 million; 140,000 | The command killed, and a destination's power cut in mid-copy | 202 s, of which the last 7 had no traffic | **16,698 of 8 million adds got no final answer** | 35,234,613; 0 |

A gateway refuses a request after 0.9 s, and the client comes back a second later. So a pause just over that shows as 2 s. In run 1 that happened to 33 requests at the first of three splits, and the other two kept both limits.

**Run 3 showed that waiting for a quick round can do harm.** Its first merge's rounds took 25 s, 3.2, 1.1, 0.9 and 0.8, each just too long. Every round adds a run to the heir's store, so compaction came next, and
rounds of 7, 19, 4.8 and 1.8 s. By then 1.8 s was allowed, and that merge made the longest pause of all. The sources now vote once rounds cease to shorten, and an heir leaves compaction to its node.
Run 4 has both changes. **No merge has been timed with them.**

The shrunk cluster of run 3 was refused when it was to grow again: six replicas of 2 GiB would have wanted 19 GiB free, and a disk had 17. Run 4 began afresh.

**Run 4 was overloaded for 29 s around its second split,** and refused about a million attempts. Its first split kept checkouts' p99 under 1.4 s and quick requests' p99.9 at 1.02 s, and its third 1.1 s and 0.88 s.
The refusals began just as the paced rounds ended, on three machines of which one lost about 40% of its time to its host when measured later, and whose rounds were the slowest. Unpaced rounds have the nodes' own priority,
and since run 1 they use up to four threads for each heir. That is my guess at the cause, and it has not been tested. The next thing to try is four threads in all.

| Standard traffic for 14 s, by the limits for a slow network | Founded on the 12 | Grown to the same 12, in run 4 |
| --- | --- | --- |
| 500,000 a second | Missed, with an add's p99 of 103 ms, while one generator lagged | Not run |
| 650,000 | **Passed**: 51 ms, and 214 for checkouts | **Passed**: 59 ms, and 242 |
| 800,000 | Missed: 1,974 ms | Not run |

## `bench/growing.py` on one machine
One run, with 10 million carts in memory, 20,000 requests a second, and a load of about 150 from other work. It checked 13,052,074 attempts and found no violation, with a replica and the command killed in each copy.
It says nothing about latency: the service was overloaded for most of the run, the generator lagged by 1.2 s, and I could not tell how much of that the copying caused. At their low priority the first copies took 130 to 150 s where
44 were forecast, and the traffic ended before the merge.

## What is left
- A switch still starts processes, dials, passes a probation and elects leaders, which took 0.4 to 0.6 s on those machines. Heirs that had started and dialed beforehand would save much of that.
- The cluster makes one split or merge at a time, whatever its size.
- One gateway is started or stopped for each version of the map.

## Where a split's pause goes
This is read from the logs of run 4. Its third split, which met no overload, paused for about 0.85 s from the closing of the groups to the last new leader.

| Part | Seconds |
| --- | --- |
| The vote and the commit | 0.21 |
| Finishing the heirs | 0.18 to 0.24 |
| Starting their processes | 0.10 |
| Dials, probation and elections | 0.25 to 0.38 |

So more readers for the heirs could shorten only a quarter of it. In the overloaded second split, one machine's heirs took 2.0 to 2.7 s from their start to leading.

Two ideas are on the branch `move-before-split`, with no test run and no measurement. A shard moves whole to the machines that get most of it, and is split there. And a move fetches a fresh checkpoint after its long copy, so that it has less log to replay.
