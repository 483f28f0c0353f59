# 1424. A split refused requests if very many workflows were waiting

## How it showed
By independent testing of the core, in `core/split_refuses_while_many_waits_are_open`. With 300,000 open reservations the shard paused for 3.6 s, and 44 bookings got 503.

## Cause
Once its sources had stopped serving, an heir deleted and wrote again each entry of the directory and each stored hold, and deleted each reminder. A merge also rewrote each suspended journal.

## Fix
Reminders are not copied. The two lists follow each copy, journals are reordered as they are copied, and a run of partitions has a lead for its deadlines. See [the design](../shares.md).

## Test
`a_split_or_a_merge_keeps_requests_waiting_for_no_more_work_…`, in `protocols/shares.rs`, counts the entries that are read or written in the pause. With 200 and 2,000 waits, a split took 27,096 and 264,018 before.

## Cost
Each copy reads the changes in its sources' homes a second time. The pause still has one pass over the directory if some workflow is suspended at a fold.
