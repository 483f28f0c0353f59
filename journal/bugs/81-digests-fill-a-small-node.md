# 81. Copies of the digests took a small node to several times its budget

## How it showed
With a `memory` of 16 MiB and 300,000 checkouts waiting for a provider, the Checkout leader peaked at 73 MiB, where the check of the promises allows 64. It seemed to grow with the backlog.

## Cause
It was not the backlog. The peak was 65 MiB with 30,000 waiting, followers reached 63, and memory did not fall when the backlog had gone.
With a counter in the allocator, the leader's heap stayed between 13 and 23 MiB throughout, but for spikes to between 28 and 41.

Every checkpoint held the digests of all buckets as one entry of 2 MiB, whatever the budget. Writing it took several copies, and compaction holds one entry of each of the eight or more tables that it merges.
[One large key](64-large-key-exhausts-its-replicas.md) did harm in the same way.

## Fix
The digests are stored as 64 entries.

## Test
`the_digests_of_the_buckets_are_stored_in_parts`, in `node/tests/protocols/large_keys.rs`, failed before the fix.
With 300,000 waiting, the leader's peak is now 58 MiB in each of two runs. By the time that all had been paid for it was 68 and 70, where it had been 97.

## Cost
The format of the store changes.

## Memory levels off
Over a run of four minutes the leader's least resident memory had risen from 35 MiB to 51, so a run of twenty minutes was made, on a busy machine. Each node had 16 MiB, and 1,000 carts a second were checked out.
The provider refused connections from the fourth minute to the ninth, so that 281,000 waited, and all had been paid for by the thirteenth. These are the least and the most MiB in the half minute before each time, without the binary's 9:

| Minute | 1 | 4 | 9 | 12 | 14 | 17 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Thousands paid for | 60 | 240 | 240 | 602 | 729 | 908 | 1,088 |
| Checkout's leader | 33–38 | 37–41 | 40–48 | 54–65 | 50–54 | 51–55 | 50–54 |
| A follower | 21–24 | 23–28 | 27–33 | 43–53 | 29–33 | 30–33 | 30–33 |
| A Cart replica | 15–19 | 17–20 | 23–26 | 24–28 | 24–27 | 25–27 | 24–27 |
| A Stock replica | 13 | 14 | 20–23 | 19–23 | 20 | 19 | 18–21 |

Nothing rose in the last six minutes, in which half as many checkouts again were stored.

Five more runs had 500 checkouts a second for ten minutes, with one fault from the second minute to the eighth. Each ended healthy, with no workflow left and no operator. These are the most MiB of any node, again without the binary:

| Fault | Minute 2 | 4 | 6 | 8 | 10 | Paid for, each second of the fault |
| --- | --- | --- | --- | --- | --- | --- |
| One of two shards of Checkout down | 27 | 26 | 28 | 28 | 28 | 250 |
| One of two shards of Cart down | 33 | 36 | 36 | 34 | 37 | 117, which is [a bug](174-dead-shard-takes-the-room-of-others.md) |
| One of two shards of Stock down | 33 | 34 | 33 | 34 | 37 | 122, likewise |
| One disk of each shard takes 200 ms to sync | 29 | 30 | 35 | 34 | 36 | 495 |
| The link between the two leaders cut | 34 | 36 | 34 | 35 | 35 | 495 |

## What is left
The level is three times so small a budget, and about 25 MiB of the leader's is held by the allocator and is not in use. In the long run each follower fell behind while the backlog drained, and at least one fetched a snapshot.
The leader then peaked at 74 MiB with its binary, which is over the 64 that the check allows in its shorter run.

In runs of three and a half minutes, taking blocks of over 8 KiB from the system's allocator lowered the leader's peak from 56 MiB to 45. It was not kept: it is a second allocator, for a constant. Doing without the stacks of freed blocks, and collecting more often, gained 1 MiB at most.

With 16 MiB the backlog took 136 s to drain, and with 32 MiB it took 79 s, both on a busy machine. The check allows 70 s, and a later run of its `rush`, which has 16 MiB again, kept that limit and the one on memory.
