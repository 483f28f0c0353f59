# 2517. A purge that runs out of room refuses writes for good

## Who found it
An independent test: `core/purge_that_runs_out_of_room_refuses_writes_for_good`.

## How it showed
Something took room while the replicas merged all their tables. A minute later they refused every write, with 555 MiB free and a margin of 304.

## Cause
Room was checked once. The merge was then repeated for ever like a write that cannot be done without, and space counts as low while any such write waits.

## The fix
A merge of all tables is given up once space is low, or the disk full. It is tried again when there is room for a copy, and after a rest of four times as long as it took. `status` names the store if that makes an erasure late.

## The test
`a_merge_of_all_tables_is_given_up_once_space_is_low_and_leaves_nothing_behind` and `a_merge_of_all_tables_that_finds_the_disk_full_is_put_off_and_nothing_waits`.
