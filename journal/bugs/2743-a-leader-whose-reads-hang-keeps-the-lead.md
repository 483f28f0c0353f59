# 2743. A leader whose reads hung kept the lead

## How it showed
In an independent test a disk synced its log, but hung on reads of its store. Every read of a stored counter got 503 for 45 s, and `status --ready` passed.

## Cause
The loop used to block on such a read, which deposed the leader. Once cold keys were fetched on other threads, nothing timed them.

## Fix
A fetch that is 1.2 s old makes its replica less fit than any but one that is unable, marks its disk as slow, and fails `status --ready`.
A wait in a queue that moves does not count. The host takes the newest key first when it is overloaded, so the oldest may wait long on a healthy disk, and a successor's cache would be colder still.

## Test
`a_leader_whose_reads_hang_gives_way_…`, in `protocols/cold_keys.rs`, failed without the fix. The next test has the queue.

## Cost
A pass over the fetches under way, ten times a second. A follower that reads nothing is found out only once it leads. A hung scrubber or compaction is still not timed.
