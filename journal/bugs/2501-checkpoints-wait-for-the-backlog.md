# 2501. Checkpoints wait for the whole backlog of a long merge

## Who found it
An independent reading of the code.

## How it showed
It was not seen on a cluster. When a merge of all tables ended, the bound on the first level fell from 256 runs to 32. So every checkpoint waited until all that had piled up was merged, on all replicas at about the same time.

## Cause
The bound followed a flag, and not the work that was left.

## The fix
The bound is at least one and a half times the runs that the last merge of the first level left. A backlog of 170 may grow to 255 while it is merged, the 85 that are then left may grow to 127, and so on down to the usual bound. An ordinary compaction leaves at most 16, for which nothing changes. Writes go on throughout if a merge reads twice as fast as checkpoints write.

## The test
`checkpoints_go_on_while_the_backlog_of_a_long_merge_is_worked_off`, in `store/backlog_tests.rs`.

## Cost
Reads pass more runs for a little longer.

## Wrong guesses
Keeping the high bound until compaction has nothing left to do would keep it for ever under a steady load, and would leave no room for the runs that come during the backlog's own merge.
