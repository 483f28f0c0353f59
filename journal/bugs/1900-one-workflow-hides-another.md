# 1900. After a merge of shards, `reconcile list` missed workflows

## Who found it
Independent testing of recoveries after merges.

## How it showed
25 workflows had 23 distinct numbers, and `reconcile list` printed 23 lines. `lower` and `resume` use the same list, so a harmless workflow could hide one whose take its counter had forgotten.

## Cause
An heir's workflows differ by their number and their partition. The search for obstacles kept one for each leader and number.

## Fix
It keeps the partition too. The tools' other collections of workflows were read, and have it already. `cancel` asks for it where a number names two.

## Test
`a_forgotten_take_is_not_hidden_by_another_workflow_with_the_same_number` failed with the partition left out. It tests the search alone: the run on real processes was not repeated.

## Cost
None.
