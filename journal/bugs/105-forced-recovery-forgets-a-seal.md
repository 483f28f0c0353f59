# 105. Forced recovery of a cart's own shard let it be paid for twice

## How it showed
A reviewer of [22](22-forced-recovery-reopens-a-paid-cart.md) scripted the loss of two Cart disks, with Checkout intact. If the survivor had missed a commit, or its fence too, the next checkout charged the cart again.
If it had missed the fence of a checkout that was still paying, an add was acknowledged after the recovery, and the commit then erased it.

## Cause
Only a key's replicas knew that it was sealed. And a commit replaced whatever they held, trusting that its fence had stopped all adds.

## Fix
- The group that commits a seal remembers that for ever. A later fence that finds the key unsealed gives `sealed` all the same, and a thaw lists the key as in doubt.
- A replica takes a commit only if it has seen the fence, or from one that is sealed. If a majority has not seen it, the commit changes nothing.

The key is then as it would be had the lost disks acknowledged the commit just before they died: open, with an order that is confirmed. That is a loss which `--accept-loss` accepts, and the manual now lists it.
To seal the key again would erase what has been acknowledged since.

## Test
`protocols/forgotten_seals.rs`. Three tests failed before, and the fourth shows that a commit still gets through a replica that missed its fence.
`verify/models/seal.rs` has the second rule, and shows that with one bad disk a commit never finds a majority without its fence.

## Cost
Each seal takes a lookup in its group's store, and each commit a stored key, for ever. A commit that needs a replica which missed its fence takes one more round trip. The format changes. These are reasoned, and not measured.
