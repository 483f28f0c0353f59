# 434. `becalm up` serves an old copy of its folder as if nothing were lost

## How it showed
By reading. A folder of `up` is put back from a backup. All that was acknowledged since is gone, so units can be sold again and carts paid for again, and no shard is held.
If the copy was made while the nodes ran, its shards may not fit together either.

## Cause
The folder has every replica and every anchor, so no witness is left. `up` adopts copied anchors, so that a stopped folder can be moved.

## Why it is open
No fix has been tried. The loss cannot be undone, but it could be loud: `up` can see that the anchors are copies, and could refuse until it is told whether the folder was moved or restored, and then hold every shard of a restored one.

## Test
None yet.
