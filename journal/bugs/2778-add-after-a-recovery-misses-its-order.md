# 2778. An add that is acknowledged after a recovery can be missing from its order

An independent test met it in [one record](../testers-0.7.0.md), and **it is open.** No fix has been tried.

**Seen.** Three orders lacked adds that had been acknowledged *after* a forced recovery of their carts' shard. The manual admits it, but it breaks the brief's promise of an exact seal for writes that nothing has forgotten.

**Cause.** The recovery had forgotten the cart's fence. A held shard goes on taking adds, while the checkout, in another shard, keeps the value that it had sealed.

**Direction.** A held shard could refuse such writes.

**Test.** None.
