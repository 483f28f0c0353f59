# 227. A key whose forgotten commit had reached one replica was paid for again

## How it showed
The new model of forced recovery (`verify/models/recovery.rs`) found it in its first run, and it was then scripted. A checkout paid, its commit reached one of the cart's replicas, and a forced recovery forgot the checkout.
Another checkout came before the seal had spread. It sealed the cart with the other two replicas, and was charged.

## Cause
After a recovery, a seal probes for a [key in doubt](22-forced-recovery-reopens-a-paid-cart.md) before it fences, and judges by the greatest phase that it hears of. "Sealed" is the greatest of all, so it hid the freeze in doubt.
The fence was then sent, in the belief that it would find the seal. But any majority answers a fence, and the sealed replica need not be among it.

## Fix
A sealed replica's reply is no vote in that probe. The caller reads the seal from it, and writes that back to a majority, as a fence would (`caller/quorum.rs`). If that replica goes silent first, a majority of the others must answer, and one of them has the freeze.

## Test
`a_key_whose_forgotten_commit_reached_one_replica_is_not_paid_for_again`, in `protocols/forgotten_holds.rs`, charged twice before. The model's case `fence-after-hearing-of-a-seal` is the old rule.

## Cost
None. The read takes the place of the fence.
