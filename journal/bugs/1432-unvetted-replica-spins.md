# 1432. A replica that was both unvetted and unconfirmed kept asking to be woken

## How it showed
The simulator found it, in seed 12243 of Quillmart, soon after the fix of [bug 1340](1340-reverted-disk-votes.md). A real node would have kept a core busy until it was vetted.

## Cause
Such a replica makes no pull to confirm its disk, but the times of those pulls still counted towards its next timer.

## Fix
They count only once it is vetted.

## Test
That seed of `quillmart`, in `sim-tests/tests/examples.rs`, broke "time passes" before, in both builds.

## Cost
None.
