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

The 3 s of a step still run while its node is too overloaded to send or to commit, as they do for every step that may give up. Review on paper pointed that out, and it is not changed.

## Test
`protocols/lock_queue.rs`. The tests for a key that is held briefly, and for one that is sealed, failed before. The third guards against waiters' giving up one after another.

## Cost
Checkouts of one empty cart that overlap now get `contended`, where they took turns to get `empty_cart`. A journal may have a seal that ends `sealed` without having begun.

## Review
An independent review simulated a program in which many workflows seal four keys, and mostly release them: 6,000 seeds with the optimiser and 6,000 without. No `busy` or `sealed` was untrue.
It found that the oracle still took every `sealed` for proof of a committed intent, which a waiter no longer has. That gave a false alarm in 4 of the first 1,500 seeds without the optimiser, and [is corrected](../test-changes.md#a-review-of-the-checker-the-budget-and-the-rules).
