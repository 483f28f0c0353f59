# 2594. Frequent elections left erased answers in the store

## How it showed
An independent test gave each group a new leader every few seconds. After `within`, 6 to 33 of 1,000 erased answers were in every replica's files, and `status` had passed.

## Cause
Each leader's sweep began at a random hash, and counted its lateness from its own beginning.

## Fix
A group logs where its sweep is, and when it passed each part. A sweep that has lost half a round goes at its greatest pace. A replica's sweep of its lattices begins where its sure time puts it. See [the design](../times-across-terms.md).

## Test
In `protocols/short_terms.rs`: `leaders_that_each_take_one_step_…`, `a_sweep_that_is_behind_is_reported_by_every_leader` and `the_sweep_of_a_replica_goes_on_…`.

## Cost
A group with a lifetime logs under 1 KB at most twice a second, and only beside other changes unless it is behind.
