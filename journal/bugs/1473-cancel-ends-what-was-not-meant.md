# 1473. `cancel` could end what was not meant

## Who found it
A reading of the journal, in which [430](430-cancel-releases-a-forgotten-take.md) and [640](640-cancel-in-the-wrong-shard.md) admit it.

## How it showed
It was not reproduced. A signed `POST /cancel` released a forgotten take, which `becalm workflows` listed as `may_be_cancelled`. After a merge, a number whose workflow had ended could name another of the same shard.

## Cause
Only the command asked for `--unsold`, and it took a number that is unique now for the one that had been listed.

## Fix
The leader refuses such a take unless the request says `unsold`, and the list no longer calls it cancellable. Once shards have been merged, a plain `cancel` needs `--partition`.

## Test
`after_a_merge_a_number_needs_its_partition_although_it_is_unique_now`. The leader's refusal has no test of its own.
The test fails if the command does not ask for the partition.

## Cost
After a merge, one command cancels the workflows of only one partition.
