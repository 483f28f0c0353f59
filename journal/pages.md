# Pages

**The problem.** Tried as a new user would, a page of 20 notes got 422 once an inbox had 20,000. Every way to pick them went through the whole set, and was charged for it.

**The rule.** `page(xs, cursor, n)` finds its place by binary search, and is charged for what it gives. The key still travels whole, so there is no new protocol.

| The cursor | Verdict |
| --- | --- |
| An offset | No. An arrival moves every later page. |
| A field of the element, as a parameter | No. A record cannot be in a query, and one field skips ties. |
| The element's JSON | No. A renamed field would break it, and it must be parsed, with a stranger's bytes. |
| The element's stored bytes | Nearly. But an element of 8 KB would pass the limit on a request's head, and end the paging for good. It also puts users' text in URLs and so in logs, which no erasure reaches. |
| The shortest start of those bytes that is above the next element's | Chosen. It is as long as two neighbours are alike, which is at most 9 bytes if they begin with different times. It is compared and never decoded, so any hexadecimal is safe. It serves for both directions. |

A client that makes up cursors can find every byte of an element by bisection. So the checker requires that every answer after a page show all of its items, whole. That is [not enough](bugs/2400-one-reply-excuses-the-others.md).

| Another cure for that leak | Why not |
| --- | --- |
| A digest of the element as the cursor | A field with few values can be guessed from it, and the element may have left a derived set |
| Comparing only as many bytes as tell neighbours apart | Elements that tie in what is shown still leak, and one whose neighbour has left may be skipped |
| Sealing cursors with a key of the cluster | It would hide them. But the reference interpreter would need that key, and a map already keeps private fields out of its keys |

The price is that a late arrival between two pages' edges may be missed, as one behind the cursor is in any case.
Two neighbours that are alike for 8 KB still give a cursor that no URL can hold, and then need a route with a body.

Stored bytes have the order of the values, and an element keeps them when its type gains a `?` field. So a cursor outlasts edits with no rule of its own.
The reference interpreter had no encoding, and now has its own for this, so the test on random nested types has two sources.

`page` may stand only in a request that just reads. So no cursor is ever stored or replayed, and a release may spell them otherwise.
A map gives its keys, since `get` is cheap, and a list of entries would need a record type that nobody declared.

## Cursors that are encrypted, bounded and the same in every version
Independent tests broke that design in three ways: [2660](bugs/2660-cursor-shows-the-next-element.md), [2661](bugs/2661-cursor-too-long-to-send.md) and [2662](bugs/2662-pages-skip-across-an-edit.md).
All came from cutting the cursor out of two neighbours' stored bytes. **A cursor is now a place beside the page's last element, and pages look at `?` fields last.**

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does it depend on? | The last element that was shown, and one bit: whether the next differs from it only in `?` fields | The shortest start that parts two neighbours. Even encrypted, its length tells what the hidden one shares |
| Is it encrypted? | AES-SIV, under a key that follows from `hash_seed`, which a restore keeps. It has the whole element, which must not reach logs | A random nonce: an unchanged live page would make endless events. `peer_key`: it rotates |
| A long element? | Its first 512 bytes and a digest | 48 bytes. An element that leaves a filtered set is plain use, and URLs share that much, so pages would repeat |
| Ties across versions? | The cursor says where the inner `?` fields are. A version that has others shows the tie again | No order of `?` fields can serve: versions with only `a` and only `b` can both grow into one with both, and the text does not say which came first. A digest of all that the tie had shown: a late arrival would spoil it with no edit at all |
| The checker's rule? | It stays | A client gets a true cursor for any element from a key that it fills, and can bisect another key with those |

That one bit is hidden from the length, since a type with `?` fields always has the longer form. A client that can fill another key can still learn it, by comparing cursors.
A request with a page has no compiled ends now, since only a flow is given the seed. A type with an inner `?` field sorts the whole set for each page, which is not charged.

## What it costs
These are the median milliseconds of one client's reads, in two runs on a shared host. An element has about 45 bytes.

| Elements | A page of 20, from a cursor | `count` of the set | `tail` of a comprehension |
| --- | --- | --- | --- |
| 100 | 1.1, 0.4 | 0.4, 0.3 | 0.4, 0.4 |
| 20,000 | 4.0, 4.0 | 3.9, 3.9 | 4.6, 4.2 |
| 100,000 | 13.6, 14.1 | 13.0, 14.8 | 422 |

So a page costs what fetching its key does, and the key's size is the limit. To do better, replicas would have to answer for a range, which is a new read protocol.

The simulator found that the 422 for a bad cursor was missing from the runtime's list of answers that deny any effect, as the reference's did.
