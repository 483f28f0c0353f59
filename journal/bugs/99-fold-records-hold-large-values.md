# 99. Folds of a large value take several times a node's memory

**This is still open.**

## How it showed
400 clients posted messages of 1,000 bytes to one room of `chat`. Its replicas grew to between 260 and 328 MiB, on a budget of 128.

## Cause
The record by which a fold happens only once has the value before it and the value after. Every replica keeps it in memory for a second or two, until the workflow's group says that it has ended. The leader keeps a second copy, and each checkpoint makes another.
None of that is in the account of memory.

## Test
`a_burst_of_folds_of_a_large_value_takes_little_memory`, in `node/tests/protocols/fold_records.rs`, is expected to fail.
