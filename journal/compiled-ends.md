# Compiled ends

## The problem
Most of Quillmart's requests are one read or one merge. Each was run as a flow: a boxed future, a context, a list of
operations, and for a view a tree of decoded values that lived only until it was written as JSON. A gateway that sends its
requests in batches needs none of that. It needs a key and a fact at one end, and a reply at the other.

## The choice
The pass `compiled-ends` finds each request whose main line has only pure steps around one read of one key, or one merge of one
fact. `emit` writes two plain functions for it, beside its flow:

| | From | To |
| --- | --- | --- |
| `admit`, once for the program | The request | Its parameters, encoded, with its token checked. Or the refusal that the flow would give |
| `parse` | The parameters | The key, and the fact if it is a merge |
| `write` | The parameters and the stored facts | The reply |

**Either end may give up, and the flow then runs from the same parameters.** So an arm, a runtime error, a sealed key or a full
one has one implementation. The contract is that if `parse` gives a key, the flow's first operation is exactly that read or merge,
so its outcome can be handed over. The token is not checked again, since it might expire in between.

`write` has two forms. A reply that only selects, filters and counts flat values is a *projection*: it is written straight from the facts,
with one allocation. `x in set` is a merge join there, so a cart's removals are passed once. Any other reply decodes the value,
and runs the flow's own expressions.

| What could make the two differ | What is done |
| --- | --- |
| A `?` field of a later version, which can make two stored elements equal to this one | A projection gives up at any tag |
| A value under [its former tags](tags.md) | A merge that may meet one has no ends |
| A state that an `erase` reaches | It has no ends, since its merge has a check before it, and its read a second judgement |
| [The budget](budget.md) | A typed end spends what the flow would. A projection spends nothing, and runs only if a bound on the flow's cost fits. A cart at its limit does |
| An arm that has a `once` | It has no ends, since the request is then durable from its admission |

These have ends: Quillmart's `add`, `remove`, `view` and `set_price`; the auction's `show` and `wins`; the chat's `mark_read` and `receipts`;
the poll's `vote`, `pledge`, `quorum` and `funded`; and `link`, `reachable`, `path` and `total` of `reach`.

## What it gained
`cargo bench -p becalm --bench gateway` takes a request from its bytes to its reply's, with no runtime behind it. Each figure is the
quickest round of half a second, on a host that other work kept fully loaded.

| ns | By its flow | By its ends |
| --- | --- | --- |
| Add | 578 | 439 |
| Remove | 306 | 165 |
| A view of an empty cart | 238 | 98 |
| Of 3 lines and a removal | 720 | 207 |
| Of 500 lines and 140 removals | 78,000 | 18,400 |

Quillmart's library grows from 2,135 lines to 2,375, and takes 8.2 s of CPU to compile for release, where it took 7.5.

## Rejected
| Idea | Why |
| --- | --- |
| Two reads in one exchange, as for the poll's `progress` | The second must begin after the first has ended, or a client could see them out of order |
| Ends that handle arms and errors too | They would be a second compiler, for requests that are rare |
| Keeping the raw request, to route it again if an end gives up | It is longer than its parameters, and its token would be judged twice |
| A parser that is generated for each body | Every build would pay for it. One parser serves all shapes |

## Tests
Every request that `emit-tests` sends is given to the interpreter, the flow and the ends. The ends' key and fact must be the flow's, and
their reply its reply, byte for byte. Random requests go to the examples, to random programs, and to a program of random projections.
`ENDS_SEED` chooses others.
