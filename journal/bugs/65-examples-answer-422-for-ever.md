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
Three ways were worked through for it, and none is a fix:
- A page that is chosen by a range of ids still goes through the whole set, at 32 bytes or more for each, so it only moves the limit. Pages must be keys of their own.
- Numbering the pages takes a fold for each fact, and a rule cannot fold. An id's page cannot follow from its text either, since strangers choose ids, and the language can neither hash nor cut a text.
- A limit on a node's edges would let a client walk the graph itself. But the list would still be refused, and the example would have races, which it is there to do without.

So it needs ids that are numbers, or a way to read a range of a set. `reaches/{target}` is answered however large the set is.

In `auction`, anyone can bid in a bidder's name, and that bidder's wins could not be read from about 50,000. They are now numbered and kept in pages, as in the ledger.

## Test
`interpret/tests/full_examples.rs` fills each key with the longest ids, and reads it within one ordinary budget. The tests of `poll`, `chat`, `ledger` and `auction` failed before the fix.
In the reproduction, all three reads now get 200.

## Cost
A full poll or room refuses new facts for ever. A deposit has one more fold and a transfer two, each an entry in a consensus log; that is counted by `becalm explain`, and was not timed.
A sale has one more fold too, so `auction`'s bidders now have a Raft group. The four programs have new fingerprints, so their old data is refused.

## Review
An independent review read the states of the examples for another that strangers can grow past the budget, and found none but the one in `reach`. It ran nothing.
