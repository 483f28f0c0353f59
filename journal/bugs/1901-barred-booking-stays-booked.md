# 1901. A barred booking stayed booked, although its seats were counted as unsold

## Who found it
Independent testing of recoveries, by following the manual.

## How it showed
`seats` lost two disks under load. The bookings in flight were barred, their seats were counted as unsold, and their takes were released. But their folds stood, so each read as `booked`. Their clients cancelled them, and more seats were free than had ever been opened.

## Cause
A count replaces what the counters say is sold. An `Ordered` value that is folded while a take is open says that too, and nothing asked for it to be [corrected](1642-no-command-corrects-an-ordered-value.md). The step that showed those workflows came after `resume`, when `reconcile set` is refused.

## Fix
`resume` needs `reconcile set`, or the waiver `set:STATE`, for each held state that a request which takes may fold before a commit. The receipt is that of a count, under the ordered state's table. Both procedures have the step.

| Not chosen | Why |
| --- | --- |
| Ask only while such a workflow is listed | It may have been abandoned before the count, and its fold stays. |
| Always commit the takes of a workflow that has folded | A count that has them as sold would lose them twice. The manual keeps this for a value whose shard is not held. |
| Ask for every ordered state | A value that is folded after the commit, as in `ledger`, can only lack a sale. |

## Test
`seats_that_are_restored_by_the_manual_are_neither_sold_twice_nor_lost` now needs the demand, and compares every booking's value afterwards.

## Cost
One more file, or waiver, in the recovery of such a program. A value that the file leaves out stays wrong.
A bar finishes a pending fold [at once](1467-sold-out-section-is-sold-again.md), but `set` does not wait for that, so the manual has the count in between.
