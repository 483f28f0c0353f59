# 1801. After a merge of shards, an erased key's sealed value stayed

## How it showed
Independent testing of the core found it. One of two shards had been paused for 120 s. Keys were sealed, the shards were merged, and the keys were erased `within 16 seconds`. After 48 s, 20 of 40 were still in all three stores, and `status` passed.

## Cause
A merged group takes the least elapsed time of its sources. The sweep gives answers whose stamps are then in the future a new one, but it had a rule of its own for the copy of a sealed value, which took such a stamp for young.

## Fix
That copy is restamped like the rest.

## Test
`an_erased_sealed_value_goes_in_time_…`, in `protocols/overtaken_merges.rs`. It found the bytes before the fix.

## Cost
One more write for each such copy, after a merge.
