# 65. Anyone could make `poll`, `ledger` and `chat` answer 422 for ever

Since the fix of [bug 1680](1680-large-key-cannot-be-returned.md), `reach` can also give a long list in one reply.

## How it showed
Requests that need no token added ballots to one poll, receipts to one room, or entries to one account. Every write was acknowledged, and after some thousands the reads of that key got 422.

## Cause
Those states had no `limit`, although the reference says to give one to every state that strangers can merge into. So a key could grow past what one event's budget can read.

## Fix
A poll takes 5,000 ballots and 5,000 pledges, and a room 5,000 readers. One more gets 409 `full`, and a quorum is now at most 5,000.

A limit would not do for the ledger. Its entry is merged after the money has moved, so `full` would leave money that no entry explains, and to refuse the transfer first would let a stranger close
an account by paying into it. So a fold numbers each account's entries, they are kept in pages of 5,000, and a statement takes `?page=`.

In `auction`, anyone can bid in a bidder's name, and that bidder's wins could not be read from about 50,000. They are now numbered and kept in pages, as in the ledger.

### `reach`
The list of all that a node reaches got 422 at 22,000 of the longest ids, and there was no other way to learn it. A rule's target cannot have a limit, and a rule cannot fold, so neither remedy above fits.

The list can now be read in pages at any length, with the same ids and still with no mark. The page of a prefix is a key of its own. It sorts the ids that go on from that prefix by their next two characters, and has
the least and the greatest of each run. That is at most 4,160 entries, whichever ids strangers choose. Where the two ends differ, the client asks for the prefix that they share, so the pages are their own index.
The language cannot cut a text, but it can find an id's next character by trying all 64. A page is filled only once it has been asked for. Each round of its rules sees one id, so none comes near its budget.

**`GET /nodes/{node}/reaches` itself still got 422 when the list does not fit in one reply**, as any reply does that is over the budget. It cannot both list every short set whole and stay bounded: an unmarked reply
never takes back what it has shown, and every id is in some short set. To choose between the two forms would take a marked read, and the example is there to show what needs none. So the client chooses.

Other ways that were tried or worked through:
- Writing each id to the pages of all its prefixes, once a node was asked for any. That was built. For 25,000 random ids it is 1.6 million facts, and on a busy machine half of the ids were still missing after 280 s.
- A page that a request cuts out of the whole set costs 32 bytes or more for each id, so it only moves the limit.
- Pages by a hash of the id, since strangers could choose ids that collide.

## Test
`interpret/tests/full_examples.rs` fills each key with the longest ids, and reads it within one ordinary budget. The tests of `poll`, `chat`, `ledger` and `auction` failed before the fix.
In the reproduction, all three reads now get 200.

For `reach`, the same file reads a page of a list that is too long for one reply, reads the fullest page that there can be, and walks the pages of awkward ids. The routes that they use are new, so all three fail without the fix.
On real processes, a client that walked the pages got exactly the 25,000 ids of a node, both for ids that differ only at their ends and for random ones.
The simulator's planted bugs and its earlier seeds run on a copy of the old program, in `sim-tests/pinned`, and the new one is run as well.

## Cost
A full poll or room refuses new facts for ever. A deposit has one more fold and a transfer two, each an entry in a consensus log; that is counted by `becalm explain`, and was not timed.
A sale has one more fold too, so `auction`'s bidders now have a Raft group. The four programs have new fingerprints, so their old data is refused.

So has `reach`, which is now more than twice as long. Each new page costs a pass over the node's list, which the replicas also send to each other, and each new id is tested against every prefix that was ever asked for at its node.
So a stranger can make a node's rules slow by asking for pages, as they could already by adding edges. The two walks above took 2,527 and 4,053 pages, and under a minute each on a very busy machine.
A node whose pages nobody reads stores nothing more, but two more rules look at its new facts. That was not timed.

## Review
An independent review read the states of the examples for another that strangers can grow past the budget, and found none but the one in `reach`. It ran nothing.

Someone who had not written the pages of `reach` then asked for many at one node, on real processes. No route failed for good, and no rule stopped. But the prefixes are kept in the node's own key, so every read of that node carries them, for ever.
After 330,000 prefixes, its reads took from 0.5 s to several seconds, and some needed a retry. 310,000 edges into a node also made its reads take 0.5 s. Larger numbers were not tried.
With 48,000 prefixes and 3,000 ids, a restart delayed that node's new pages by over a minute, while its other routes answered.
