# 2503. One `becalm show` stops two replicas

## Who found it
An independent test: `size/show_stops_the_replicas_after_a_long_answer_expires`.

## How it showed
After a long answer of a `once` had expired, `show` made the leader exit with "stored data does not decode", and then the next leader.

## Cause
The store has a long key as its start and a hash, and keeps the whole name in the value. A deletion has no value. `Cache::search_hashes` showed deletions to its callers' filters, and each had to remember to skip them. Three did not: those of `show`, of `list_increments` and of `delete_retired`. The simulator's store had no deletions at all.

## The fix
`search_hashes` counts a deletion towards its budget, and never shows it. Nor does it give a key that the cache has deleted since the last checkpoint. Only a tombstone's search asks for keys with no value, and it gets those of the cache, whose names are whole. The simulator's store now shows the last checkpoint's deletions, cut to 12 bytes.

## The test
`a_search_neither_shows_nor_gives_a_key_that_has_no_value`, in `node/src/storage/tests.rs`.

## Cost
One lookup in the cache for each key that a search finds.
