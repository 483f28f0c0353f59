# 662. A source that came back blank was never stopped, so its change never ended

## How it showed
In `verify/audit/run --combine --groups 3 --seed 66003 --only faults_after_votes`. A source lost its disk just after the commit, and was prepared and started again.
Its heirs caught up and served, but `becalm scale` said for 90 s that a machine still had data of an earlier step. No later recut could have begun.

## Cause
The agent had seen the source with no process and no data folder, and never asked it again. So the new process was not told to stop, and its lock kept the folder from being deleted.

## Fix
A retired node counts as stopped only for as long as it has no data folder.

## Test
`a_split_ends_although_a_source_loses_its_disk_after_the_vote_and_is_started_blank`, in `cli/tests/faults/scaling.rs`.

## Cost
One `stat` for each of a machine's retired nodes, at each tending.
