# 2745. The cache took quadratic time in a partition that was filled in order

## How it showed
In independent tests a new replica had not caught up on a key of two million increments after 65 s of CPU, nor on a million waits. The expiry of a busy key's answers deposed leaders.

## Cause
A table's homes assume that a partition's hashes are evenly spread. A snapshot or a sweep brings them in order, so they form one run as long as the table, and every other insertion moved that run.

## Fix
A table in which an insertion would move over 1,024 items becomes a sorted list of sorted lists, of up to 128 items each. It is flat again once eviction leaves it with 1,024 or fewer.
To fit the homes to the hashes at each resize would not do, since the next hashes all come beyond the last.

## Test
`an_insertion_moves_few_items_in_a_partition_that_is_filled_in_order`, in `cache/table.rs`. Without the fix a far item moved at each of 10,000 insertions.

## Cost
Instructions for each item, by callgrind, of the tables alone. Half of the searches miss.

| | Insert | Search | Prefetch | Evict | Gather for a checkpoint |
| --- | --- | --- | --- | --- | --- |
| 500,000 even hashes, before | 407 | 126 | 33 | 106 | 27 |
| After | 420 | 123 | 37 | 110 | 35 |
| 50,000 in order, a tenth of them anywhere, before | 10,560 | 587 | | 109 | |
| After | 327 | 232 | | 80 | |

A pass of eviction still goes through a whole table at once, however large.
