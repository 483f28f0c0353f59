# 902. A merge of shards began a deadline again

## How it showed
A hold of ten minutes, whose shard merged after 400 s, was not released at its deadline.

## Cause
An heir takes the least of its sources' elapsed times, and a deadline was a reading of a greater one.

## Fix
The heir's journals have their deadlines lowered by the difference. A source's logged time is never ahead of the truth, so no wait ends early.

## Test
`a_deadline_stays_when_its_group_merges_with_one_that_has_counted_less`.

## Cost
A merge rewrites the suspended journals of each source that has counted more than the least.
