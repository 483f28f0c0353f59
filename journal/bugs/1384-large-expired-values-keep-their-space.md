# 1384. Large expired values kept their space

## How it showed
Independent testing of expiry found it, with `expiry/large_expired_values_keep_their_space`. 2,000 values of 16 KB expired, and two checkpoints later each store had them all.

## Cause
[The merge of all tables](790-expired-data-keeps-its-space.md) also wanted a deletion for each 4 KiB of the store, so that small deletions could not keep a store of long values rewriting itself. That failed just where most would be freed.

## Fix
A store that has a sixth of deletions may also rewrite 2 MB for each second of its oldest table's age. That bounds the work as well, and needs no count that would have to survive a restart.

## Test
`the_deletions_of_long_values_count_too_…`, in `disk/src/store.rs`.
It fails with the fix taken out.

## Cost
A store of long values with many short deletions may be rewritten at 2 MB a second on average. A few long values among many short ones still wait for ordinary merges.
