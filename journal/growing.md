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
