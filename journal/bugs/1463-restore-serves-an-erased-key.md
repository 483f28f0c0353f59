# 1463. A restore served a key that had been erased

## Who found it
Independent testing of the documents' warnings: `defaults/restore_serves_an_erased_key`.

## How it showed
A cluster that was restored from before an erasure served the erased note while it was held, and refused the erasure until it was resumed.

## Cause
The hold stopped only what cannot be undone, and took a read for harmless. An erasure is a `once` request, so the hold stopped that.

## Fix
Gateways refuse reads of a held shard's erasable states, and merges into them. Its leaders give no answer at a role that has an `erase`. `reconcile erase` commits each key's marker, and then sends its tombstones. `resume` needs [its receipt](../receipts.md).
At first it also erased states that only a carried edit made erasable, which an independent tester showed (`recoveries/reconcile_erases_by_an_unserved_edit`). Only a version that has been served counts now.

## Test
`a_held_shard_serves_nothing_erasable_and_takes_an_operators_erasures_in_each_hold`, on real processes. Before the fix, its first `resume` succeeded.

## Cost
Erasable data is unavailable during every hold. The list of keys must come from the operator, since no surviving disk has it. A drill that is resumed still shows what the backup has. So did an export, until [2240](2240-held-export-shows-erased-keys.md).
