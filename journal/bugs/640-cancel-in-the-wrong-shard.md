# 640. A plain `cancel` at the wrong shard ended another workflow

## How it showed
[By reading](../testers.md#calls-in-doubt-pinned-accounts-and-named-effects), and then on real processes.

## Cause
Leaders that are in the same term number their workflows alike, so equal numbers are common. `cancel` looked only in the shard of the node that was named.

## Fix
Without `--partition`, `cancel` lists the workflows of every leader. It refuses if a number occurs twice, or if some group has no leader that answers. `--abandon` needs no such check, since its digest names the request.

To ask for the partition always was rejected: it would break commands that are not ambiguous, and one command could no longer cancel the workflows of many partitions.

## Cost
A plain `cancel` reads every leader's list, and fails during another shard's outage. A number that is unique names that workflow, even if the operator had meant one of another shard that has since ended. So the manual's steps give the partition.

## Test
`a_number_that_two_shards_have_is_cancelled_only_with_its_partition_…`, on real processes. It failed before the fix.
