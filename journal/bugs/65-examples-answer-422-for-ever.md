# 65. Anyone could make `poll`, `ledger` and `chat` answer 422 for ever

**Part of this is still open.**

## How it showed
Requests that need no token added ballots to one poll, receipts to one room, or entries to one account. Every write was acknowledged, and after some thousands the reads of that key got 422.

## Cause
Those states had no `limit`, although the reference says to give one to every state that strangers can merge into. So a key could grow past what one event's budget can read.

## Fix
A poll takes 5,000 ballots and 5,000 pledges, and a room 5,000 readers. One more gets 409 `full`, and a quorum is now at most 5,000.

A limit would not do for the ledger. Its entry is merged after the money has moved, so `full` would leave money that no entry explains, and to refuse the transfer first would let a stranger close
an account by paying into it. So a fold numbers each account's entries, they are kept in pages of 5,000, and a statement takes `?page=`.

**The same is still open in `reach`.** The list of all that a node reaches gets 422 at 22,000 of the longest ids, and a rule's target cannot have a limit. Its test is expected to fail.
In `auction`, a bidder's `won` has no limit either, but only an administrator's request adds to it.

## Test
`interpret/tests/full_examples.rs` fills each key with the longest ids, and reads it within one ordinary budget. The tests of `poll`, `chat` and `ledger` failed before the fix.
In the reproduction, all three reads now get 200.

## Cost
A full poll or room refuses new facts for ever. A deposit has one more fold and a transfer two, each an entry in a consensus log; that is counted by `becalm explain`, and was not timed.
The three programs have new fingerprints, so their old data is refused.

## Review
An independent review read the states of the examples for another that strangers can grow past the budget, and found none but the one in `reach`. It ran nothing.
