# 1723. A rule that joined a key with itself did not come to rest

## How it showed
Fuzzing found it, in seeds 231 and 596 of random program 19, and the review of known faults listed it as K79. Replicas still had a backlog after 750 s.

## Cause
The join derives each of a key's n facts n times. Each slice sent all that it had derived, and waited for a majority to save that, although earlier slices had saved the same.

## Fix
A run remembers what it has derived, up to twice the size of its input, and leaves that out of later slices. A slice with nothing new waits for nothing.
Each slice begins only once the last is saved or owed, and a key that owes is run whole again, so nothing is left out that may be lost.

## Test
`a_slice_does_not_wait_to_save_what_an_earlier_one_has_saved`, in `protocols/rule_passes.rs`. Before, a replica took 178 merges for 28 slices.
Both seeds failed before, and now come to rest. In 231, 2,786 passes saved something, where 34,232 had without ending.

## Cost
A run of several slices can hold three times its input, which is charged to the rules' memory. It still computes every round.
