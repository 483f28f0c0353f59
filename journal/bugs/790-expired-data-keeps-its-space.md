# 790. Expired data kept its space

## How it showed
After a soak in which everything had expired, a store of answers took 18.0 MB. Merging its tables left 8.0 MB.

## Cause
A level of the store is merged into the next only when it is full. A deletion is far smaller than its value, so the deletions of a large part of a store fit in an upper level, and nothing brought them to their values.

## Fix
A node whose program has lifetimes merges all of its tables when a sixth of their entries are deletions, if that rewrites at most 4 KiB for each, and the disk has room for a copy.

## Test
`many_deletions_free_their_space_only_when_all_tables_are_merged`, in `disk/src/store.rs`, shows the old compaction freeing nothing. `the_compaction_of_a_disk_with_lifetimes_…` fails if the disk's thread does not make the call.

## Cost
At most six entries are rewritten for each deletion. Deletions that no checkpoint has written yet still free nothing.
