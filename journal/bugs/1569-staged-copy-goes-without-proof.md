# 1569. The copy of a move that is called off goes without proof

It was found by seed 803 of the agents' simulation.

## How it showed
A source says `Moved`, and loses its disk before anyone has heard. A second replica of the shard then loses its disk too, so some keys are only in the copy that the destination has staged.
The source comes back blank and calls the move off, and the destination deletes that copy.

## Cause
Staged data is taken to be a spare copy of what its source has. Two lost disks of one shard are beyond the guarantees, and need a forced recovery in any case, but this copy would have saved an operator those keys.

## Fix
The source names its founding with its last image, and the destination notes that in the copy before it finishes it. A whole copy that no move needs is then [judged as any leftover is](../deleting-on-proof.md):
deleted once a majority of its shard is ready in that history, and set aside if the shard has been founded again. A whole staged heir whose source is lost was deleted too, and is now set aside.
Only a draft goes at once. No node or command can open one, and its source had not stopped.

## Tests
`a_staged_copy_is_kept_if_two_disks_of_its_shard_are_lost` runs that seed, and failed before. `a_whole_copy_that_was_staged_in_vain_goes_only_if_its_shard_has_its_history` has real agents.

## Cost
One more small file is synced while the replica is stopped for its move. While its shard has no majority, a copy keeps its space.
