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

## What is left
About 25 MiB of the leader's resident memory is held by the allocator and is not in use. Over a run of four minutes the least resident memory rose from 35 MiB to 51, also while the backlog fell.
The store's index, which had reached its share, is 4 MiB of that. No longer run was made, so it has not been shown where this levels off.

With 16 MiB the backlog took 136 s to drain, and with 32 MiB it took 79 s, both on a busy machine. The check allows 70 s, so its `rush-small`, which has 16 MiB, is expected to fail that limit.
