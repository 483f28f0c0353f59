# 47. Memory grew with every checkout ever made

**Part of this is still open,** for a store that is over a thousand times the size of its node's memory.

## How it showed
A store of 16 million keys was opened with a budget of 16 MiB, and pinned more than that at once. Answers and sealed keys are kept for ever, so a store only grows.

## Cause
Every table's Bloom filter, and the array of where its blocks end, stayed in memory.

## Fix
Those now get a quarter of the node's budget, newest tables first. The rest are read through the library's partitioned index and the page cache, with no filter.

What is left is the top level of each table's index, which lsm-tree always keeps. For 415 MB of entries of 200 bytes, the index took 4,128 KB when all of it was resident, and 104 KB when none was.
That is a four-thousandth of the store's size. It now comes out of the same quarter, with 1 KiB for each table, and filters make way for it. So pinned memory is level from when the filters
first fill the quarter until there is room for none, which with a budget of 1 GiB is at a store of about 1 TiB. Beyond that it grows again.

## Two attempts that failed
The library's only other layout is an index in one piece, which need not be pinned, but which a lookup then loads whole. It was tried, once, on a busy machine with the store in memory:

| | Partitioned | In one piece |
| --- | --- | --- |
| Finding a key in 10 tables of 60 MB, none resident | 13 µs | 91 µs |
| Their index, pinned | 61 KB | 0 |
| The process's growth from 200 tiny tables to 2,000, for each | 0.9 KB | 0.7 KB |

So it makes lookups seven times as slow, and memory still grows, since the library keeps a description of every table, and tables have a bounded size. A reader of our own would mend only the first.

The second idea was to make each level's tables and index partitions ten times as large as those of the level above, so that every level pins the same. The library fixes a partition at 4 KiB, and does not use its setting for that.
So only larger blocks of data make the top of an index smaller. One store of 4 million entries and 820 MB was merged into each of these layouts, once, on a busy machine with the store in memory:

| Tables | Blocks | Filter | Pinned | Memory to merge | Finding a key |
| --- | --- | --- | --- | --- | --- |
| 8 MiB | 4 KiB | Yes | 311 KB | 0.9 MB | 23 µs |
| 800 MiB | 4 KiB | Yes | 219 KB | 54 MB | 11 µs |
| 80 MiB | 40 KiB | Yes | 31 KB | 5 MB | 44 µs |
| 800 MiB | 400 KiB | Yes | 3 KB | 39 MB | 150 µs |
| 800 MiB | 400 KiB | No | 3 KB | 1.4 MB | 81 µs |

The pinned memory does fall, but the growth only moves. The library builds a table's filter and index in memory, so with filters a merge takes far more than was saved. Without them, every new key reads a whole block, and blocks
must grow in step with the store. By reading, a merge of such tables also takes a hundred times as long and as much free space, and checkpoints wait behind it, since there is one compaction at a time. That would turn a four-thousandth of the store into stalled writes, so it was not kept.

A cure needs a store with indexes of any depth, which pages its list of tables too. This library can do neither.

## Test
`the_stores_index_stays_within_the_memory_budget_and_every_key_is_still_found` fails without the fix. `a_store_ten_times_as_large_pins_no_more_memory` holds 40,000 keys and 400,000
to the same quarter, and fails unless the tops of the indexes are charged to it. `the_stores_index_stays_within_the_memory_budget_however_large_the_store` shows what is left,
and is expected to fail. The store of 16 million keys now takes 9 KB.

## Cost
Little or none is expected while the index fits, which was not measured. Beyond that, in one run on a busy machine with the store in memory, finding a key took 11 µs instead of 5, and missing one
12 µs instead of 0.4. A store that is also larger than the page cache pays a read from the disk for a new key, in each level that is not resident.

## Review
An independent review asked whether the library's index, which paged tables now depend on, can hide a key. It added `a_paged_table_gives_every_key_or_reports_damage_wherever_it_has_rotted`,
which flips bytes throughout an index of several partitions, and passed.
