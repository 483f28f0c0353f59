# The outage after a power cut

## The problem
After a boot a replica [counts only once it has all that its peers have](old-disks.md). It pulled every bucket whose digest differed, whole. With one machine off for 3 s before the others,
a large share of the buckets differ, so much of the data was sent six times, and merged with a read of the store for each key. The first add came after 12 s with 400 MB, and 3 s with 50 MB.
A replay of the log also read its keys one at a time, which after a real boot is one wait for the disk each.

## The rule
A bucket still counts as pulled only when its digests agree, or when it has been pulled whole. Only a short cut is new.

1. In a **first lap**, a replica asks each peer for the entries of differing buckets that have changed since a position of that peer's log: the last that its own data had heard of.
   The peer gives the changes in its cache, and those of tables that are no older than that. Any subset would be safe, and the simulator's store gives none.
2. The **second lap** is the old pull. It begins at the first bucket that differed, and now finds few.
3. A peer puts off the second lap until it has finished its own first lap with the asker. Otherwise the replicas that are ahead would pull whole buckets from the one that is behind.
   No first lap waits for anything, so this cannot deadlock.

A pull no longer pauses for a peer that serves nobody. A replay [probes](cold-keys.md) some hundreds of keys ahead, so the disk reads them side by side.

| Other option | Why not |
| --- | --- |
| Fingerprints, as in anti-entropy | Less is sent, but every differing bucket is still read whole |
| Serve each bucket as soon as it is confirmed | At a high rate nearly half of all requests meet a bucket that is not, and pulling those on demand is an overload |
| Confirm each key on demand | Its outage would not even grow with the missed writes. But it is a new protocol for votes, with verdicts, reservations and mute keys to get right |
| Match a peer's digest with a bucket's past digests | It needs memory for those, and fails across a checkpoint |

## What it gave
One replica was killed at 60,000/s, and the others 3 s later. Their memory anchors were deleted, and their tables dropped from the page cache. These are single runs on a shared host.

| The first add came after, s | With a store of 47 MB | Of 524 MB |
| --- | --- | --- |
| With the replay's probes alone | 3.1 | 14.5 |
| And the first lap | 4.0 | **3.5** |

Of the last figure, 2.0 s were the start and the replay, and 0.7 s the probation. What the replay's probes gain was not measured.

## What is left
The outage grows with the writes that one machine has missed. If it was off for hours, nearly everything is recent. A replay is bounded by the checkpoints' limits, and opening the store reads about 2 bytes a key.
