# 2673. `send` repeated a program's own 429 for ever, and one key's rows held up all others

## How it showed
Two independent tests found it. After two runs, 4,096 of 6,000 good rows were in, and no row was named.

## Cause
408, 429 and 502 were repeated whoever gave them. And the rows that waited for a key counted as in flight, so 2,048 of them stopped the reading.

## Fix
An answer whose status and code are the program's is never repeated. Only the rows that have been sent count towards `--at-once`. Those that wait are bounded by 64 MiB.

## Test
`the_rows_that_wait_for_one_key_hold_up_no_other`, and the property test of bug 2670, whose program has such a 429.

## Cost
An import with few keys now uses those 64 MiB.
