# 420. A barred request was told that it was rejected, and its pending take was sold twice

## How it showed
All three of Quillmart's shards lost two replicas under load, and the manual was followed, keeping every payment. Of 296 barred requests, two were then answered `out_of_stock` and one 409 `cart_sealed`, although each had paid.
Three more held units through takes that were still pending. `lower` said `too_many_held`, and to end them, which `cancel` refused. After `resume` they were listed, their takes were released, and 453 of 450 units were sold.

## Cause
A bar stopped a workflow before its next effect, but not before a release or an answer. And a pending step at a held shard waited for `resume`, which comes after the recount.

## Fix
A barred workflow that has made no call answers 500 `abandoned`, whatever its program says. If its take waits for a held shard, it gives up within 3 s, so its units are back before they are counted.

## Test
`a_barred_workflow_whose_pending_take_falls_short_…` and `a_barred_workflow_gives_back_a_pending_take_…`, in `protocols/forgotten_effects.rs`.

## Cost
In a group that was ever recovered, one more look-up for each answer of a workflow that has made no call.
