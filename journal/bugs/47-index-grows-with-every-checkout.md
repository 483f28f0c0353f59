# 47. Memory grew with every checkout ever made

**A fortieth of this is still open.**

## How it showed
A store of 16 million keys was opened with a budget of 16 MiB, and pinned more than that at once. Answers and sealed keys are kept for ever, so a store only grows.

## Cause
Every table's Bloom filter, and the array of where its blocks end, stayed in memory.

## Fix
Those now get a quarter of the node's budget, newest tables first. The rest are read through the library's partitioned index and the page cache, with no filter.

What is left is the top level of each table's index, which lsm-tree always keeps. For 415 MB of entries of 200 bytes, the index took 4,128 KB when all of it was resident, and 104 KB when none was.
So memory still grows, by a four-thousandth of the store's size. The library's only other layout is an index in one piece, which each lookup would have to load whole. That was not tried.
A full cure needs a reader of our own for that layout, or a change to the library.

## Test
`the_stores_index_stays_within_the_memory_budget_and_every_key_is_still_found` fails without the fix. `the_stores_index_stays_within_the_memory_budget_however_large_the_store` shows what is left,
and is expected to fail. The store of 16 million keys now takes 9 KB.

## Cost
Little or none is expected while the index fits, which was not measured. Beyond that, in one run on a busy machine with the store in memory, finding a key took 11 µs instead of 5, and missing one
12 µs instead of 0.4. A store that is also larger than the page cache pays a read from the disk for a new key, in each level that is not resident.

## Review
An independent review asked whether the library's index, which paged tables now depend on, can hide a key. It added `a_paged_table_gives_every_key_or_reports_damage_wherever_it_has_rotted`,
which flips bytes throughout an index of several partitions, and passed.
