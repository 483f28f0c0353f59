# 771. A plan could leave so little disk that the new replicas would refuse writes

## How it showed
By reading. It was not run.

## Cause
A plan had to leave a tenth of each disk free, or 4 GiB. But a replica refuses writes unless every replica on its disk has room for its checkpoints and its largest compaction, and a split multiplies those. Six with budgets of 2 GiB can want 9 GiB.

## Fix
The forecast counts the replicas on each machine after each step, and keeps their margin free too.

## Test
`a_plan_that_would_fill_a_disk_is_refused`, in the agent's `plan/tests.rs`.

## Cost
None for requests.
