# The cache: flat tables, and items that stay while there is room

## The problem
The cache had two generations, each of 4,096 hash tables. A search waited for memory four times in each, and a checkpoint sorted every table.
Each checkpoint dropped a whole generation, so on average the cache held half of its budget, with many keys twice. Reads alone made checkpoints due.
In `cold` traffic the carts of the visits in progress did not fit, so most requests read the store. That took a fifth of a storage node's time.

## The choices
**Flat tables, in the order of their hashes.** An item's home slot rises with its hash, and runs of full slots are kept sorted. A search ends at the first greater hash, so a table may be four fifths full, and a slot has 24 bytes.
Checkpoints sort nothing, and scans seek. That made the index of crowded tables needless.

**Items return after a checkpoint.** The swap of generations still takes constant time. Once the store has the changes, each old table takes in its young one, a few tables in each iteration.
So for most of the time there is one table to search. Only changes make a checkpoint due. A CLOCK hand evicts the rest down to three quarters of the cache's budget, which leaves a quarter for the next checkpoint's time.
Both do work in proportion to the cache's growth, so neither stops the loop. The loop now frees what it allocates, and the allocator hands the same blocks out again.

| Other option | Why not |
| --- | --- |
| A third table for unchanged items | Three searches |
| One table, whose changes a checkpoint copies out | The loop would stop for 100,000 to 500,000 items, or every table would need copying on write |
| One table for the whole cache | It would stop the loop whenever it grew |
| Linear probing by a scrambled hash, as in the prototype | It must stay half empty, and keeps the sorts and the index |

## What each gave
The three replicas of a shard ran one build each, in one run on a shared host: 80,000/s of `cold` views, adds and removals, with 2 million carts and 256 MiB a node.

| CPU µs a request, for one replica | The loop | Checkpoints | Compaction | Peak memory, MiB |
| --- | --- | --- | --- | --- |
| With [probes](cold-keys.md) and the old cache | 6.17 | 0.78 | 2.11 | 112 |
| And flat tables | 5.86 | 0.78 | 2.19 | 111 |
| And items that stay | **4.19** | 0.74 | 2.15 | 149 |

That is 0.9 and 5.0 µs a request for three replicas, in one run. The second gain comes from the working set's now fitting, so it is far smaller where it fitted before, or still does not.

## Wrong guesses
- **That hashes are evenly spread over any table.** A group's first partition can have any number of keys. So no table spans two partitions, which takes 16,384 tables.
  The tests and the simulator have as few as two, and some tests became many times slower. A crowded partition of such a table now has homes of its own.
- **That a checkpoint may pass all cached items.** With the tests' log of 500 bytes, that was quadratic. The cache now keeps no more than in proportion to `log_bytes`, which never binds in a service.
- **That checkpoints bound only the cache.** They also free the indexes of large values, which checks alone can make. Those now count towards the next checkpoint.
