# 24. A table with the wrong checksum was accepted

## How it showed
A peer's table was copied over the table with the same number. The replica started, the scrubber passed it, and acknowledged data read as empty.

## Cause
Nothing tied a table to its store. The scrubber excused a wrong sum if each block was sound, because the library's sum is wrong after a short write.

## Fix
Each run skips a random number of table ids, up to 2^32. A table holds its own id, so one from another store is not what the manifest lists, and the start finds that with no extra read.

After writing a table, the node reads it back and records a sum of its own (`disk/src/sums.rs`). The scrubber calls a mismatch with that damage. Review pointed out that a short read would then
condemn sound data, so a second whole read must agree. The library's sum never condemns. If a crash loses a recorded sum, that one table is judged as before, and by its id.

## Test
`a_table_of_another_store_is_set_aside_at_the_start` and `scrubbing_finds_a_sound_block_from_another_table` fail without the fix. Two tests cut each write of a table short, and scrub it with
its recorded sum and without.

## Cost
Every table is read once more after it is written, normally from the page cache. This was not measured. The store has a new file, `sums`, which is never synced.

## Review
An independent review read how sums are recorded, for a way to condemn a sound table: a stale entry, a table that is deleted meanwhile, a short read. It found none, and ran the existing tests.
