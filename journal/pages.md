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

## What it costs
These are the median milliseconds of one client's reads, in two runs on a shared host. An element has about 45 bytes.

| Elements | A page of 20, from a cursor | `count` of the set | `tail` of a comprehension |
| --- | --- | --- | --- |
| 100 | 1.1, 0.4 | 0.4, 0.3 | 0.4, 0.4 |
| 20,000 | 4.0, 4.0 | 3.9, 3.9 | 4.6, 4.2 |
| 100,000 | 13.6, 14.1 | 13.0, 14.8 | 422 |

So a page costs what fetching its key does, and the key's size is the limit. To do better, replicas would have to answer for a range, which is a new read protocol.

The simulator found that the 422 for a bad cursor was missing from the runtime's list of answers that deny any effect, as the reference's did.
