# 1569. The copy of a move that is called off goes without proof

**This is open.** It was found by seed 803 of the agents' simulation, and has not been tried on real processes.

## How it showed
A source says `Moved`, and loses its disk before anyone has heard. A second replica of the shard then loses its disk too, so some keys are only in the copy that the destination has staged.
The source comes back blank and calls the move off, and the destination deletes that copy.

## Cause
Staged data is taken to be a spare copy of what its source has. Two lost disks of one shard are beyond the guarantees, and need a forced recovery in any case, but this copy would have saved an operator those keys.

## What a fix would need
A copy that is whole would have to be judged as a leftover is, and so carry the note of its founding. That has not been built.

## Test
`a_staged_copy_is_kept_if_two_disks_of_its_shard_are_lost` runs that seed, and is expected to fail.
