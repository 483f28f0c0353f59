# 434. `becalm up` serves an old copy of its folder as if nothing were lost

## How it showed
By reading. A folder of `up` is put back from a backup. All that was acknowledged since is gone, so units can be sold again and carts paid for again, and no shard is held.
If the copy was made while the nodes ran, its shards may not fit together either.

## Cause
The folder has every replica and every anchor, so no witness is left. `up` adopts copied anchors, so that a stopped folder can be moved.

## Fix
`up` counts a cluster's starts and clean stops, in the folder and in the user's cache. A folder whose count is behind is refused, even if it was restored in place. A copy is believed only if its count is that of the last stop.
Any other copy needs `--moved`, or `--restored`, which erases every anchor and forces the recovery of every shard. Those are then held, as after any other loss.

To refuse every copy would have needed no witness, but every copy of a stopped folder would then need `--moved`. That would become a habit, and be given for backups too.
To hold every copy would make a move to another disk end in a reconciliation.

## Test
`the_latest_copy_of_a_stopped_folder_is_served_…`, in `cli/tests/examples/launcher.rs`, on real processes; and the tests of `launch/src/latest.rs`.

## Cost
Two options, and a small file in the cache for each cluster. Once a copy has run, its original needs `--moved`.
A machine that is reverted with its cache has no witness, which is [337](337-machine-from-a-snapshot.md). Nor has an original whose copy runs on another machine.
