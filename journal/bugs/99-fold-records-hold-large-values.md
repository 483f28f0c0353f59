# 99. Folds of a large value took several times a node's memory

## How it showed
400 clients posted messages of 1,000 bytes to one room of `chat`. Its replicas grew to between 260 and 328 MiB, on a budget of 128.

## Cause
The record by which a fold happens only once has the value before it and the value after. Every replica keeps it in memory for a second or two, until the workflow's group says that it has ended. The leader keeps a second copy, and each checkpoint makes another.
None of that is in the account of memory.

## Fix
The outcome of a fold whose value has 2 KiB or more is kept in the store, whose cache is bounded, and is removed with its record (`DedupRecord::FoldedLarge`).

Refusing folds while the records take too much was considered. Workflows that fold twice could then each keep a record, and wait for ever for room for the next.

## Test
`a_burst_of_folds_of_a_large_value_takes_little_memory`, in `node/tests/protocols/fold_records.rs`, fails without the fix. Its neighbour repeats a large fold at another leader.
With the same clients, on a busy machine, the replicas took 297, 238 and 235 MiB just before the fix, and 143, 97 and 97 with it (one run each). The leader is still a little over its budget.

## Cost
The format changes. Outcomes that are there at a checkpoint are written to the store, and deleted later. That was not timed.

## Review
A quarter of the random schedules of [bug 35's review](35-dead-shard-stops-all-checkouts.md#review) treat values of 16 bytes as large. No fold was made twice or given another outcome.
