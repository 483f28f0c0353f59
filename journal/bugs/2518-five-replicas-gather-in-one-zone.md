# 2518. `scale` puts three of five replicas in one zone

## Who found it
An independent test: `tools/five_replicas_gather_in_one_zone`.

## How it showed
Zones that had 2, 2 and 1 replicas came to have 3, 1 and 1, although the list allowed better. With the first down, writes got 503.

## Cause
`may_put` compared only the number of zones, which is enough for three replicas.

## The fix
No move, spare or replacement gives a zone a majority of a shard, unless one has that already. A list that allows nothing else is refused.

## The test
`no_zone_gets_a_majority_of_a_shard_of_five`, in `plan/tests.rs`.
