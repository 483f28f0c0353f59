# 15. Checkouts were rejected as `unavailable` with every node up

## How it showed
Of 3,000 checkouts of one empty cart, sent at once, most were answered `unavailable`, for ever, while views of that cart were answered promptly.

## Cause
A seal that finds its key's lock changing waits for it, for 3 s. The checkout of an empty cart releases its seal in the instant that it gets it, so no waiter ever saw the key held. They took the lock in turn,
and those whose turn had not come in 3 s gave up. Checkouts of a cart that was sealed already took turns in the same way.

## Fix
Those that wait behind a fence share what it finds. If it takes the key, however briefly, they are `busy`, which was true at that moment. If it finds the key sealed, so do they. When a settlement is acknowledged
they try again with 3 s afresh, and after a fence that gave up they keep their deadlines. So nobody waits for more than one settlement and one fence that succeed.

Only renewing the deadline would have let one cart's queue grow without bound, in memory that cannot be suspended.

The 3 s of a step also ran while it queued for credits at its own node, while that node stood still, and while a lock's owner waited for a slow commit. Each gave a final `unavailable` with every node up.
A step now gives up only once its shard has been tried in vain: six sends of its own, or six rounds of timeouts in its window, with no answer. Until then it gets more time, and goes to the front of the queue.
A seal that waits for a lock gets more time while its own group is slow to commit or has a queue for the key's shard, unless that shard is silent.

## Test
`protocols/lock_queue.rs`. The tests for a key that is held briefly, and for one that is sealed, failed before. The third guards against waiters' giving up one after another.
The three tests in `protocols/giving_up.rs` failed before steps were given more time.

## Cost
Checkouts of one empty cart that overlap now get `contended`, where they took turns to get `empty_cart`. A journal may have a seal that ends `sealed` without having begun.
On an overloaded node a step, and so its holds, can last longer than 3 s.

## Review
An independent review simulated a program in which many workflows seal four keys, and mostly release them: 6,000 seeds with the optimiser and 6,000 without. No `busy` or `sealed` was untrue.
It found that the oracle still took every `sealed` for proof of a committed intent, which a waiter no longer has. That gave a false alarm in 4 of the first 1,500 seeds without the optimiser, and [is corrected](../test-changes.md#a-review-of-the-checker-the-budget-and-the-rules).

A step that is given more time was attacked by reading, and in the random schedules of [bug 35's review](35-dead-shard-stops-all-checkouts.md#review), a quarter of which have two to four credits. Every workflow ended once the faults had.
That reading found that a seal which waited for the lock of a key in doubt did not give up for as long as its own node stayed overloaded, and it cannot be suspended. Only an operator can free such a key, so that seal now gets no more time.
`a_seal_that_is_queued_behind_a_key_in_doubt_gives_up_…`, in `protocols/forgotten_holds.rs`, failed before.
