# Shortening the manual

Tried as a new user would, the manual was a list of exceptions that seldom showed a task. It had 59,300 words before this release's features, and 64,738 after.
Counts are by `wc -w`, which includes code and the bars of tables.

| Page | Before | After |
| --- | --- | --- |
| `language.md` | 13,046 | 11,982 |
| `glossary.md` | 3,642 | 1,325 |
| `guarantees.md` | 2,599 | 1,898 |
| `operations/workflows.md` | 3,542 | 2,868 |
| `operations/security.md` | 2,149 | 1,510 |
| `operations/recovery.md` | 4,722 | 4,406 |
| `operations/scaling.md` | 2,278 | 2,127 |
| `operations/backups.md` | 2,281 | 2,136 |
| `hydro.md`, now `comparison.md` | 177 | 352 |
| All of `docs/` | 64,738 | 58,829 |
| The changelog's 0.6.0 | 2,326 | 1,132 |

**Over half of the fall is text that moved out of `docs/`.** Rewording gained little, since the pages were already dense: `language.md` was reordered, and is only 8% shorter.
Splitting that page was rejected, because comments and old entries link to 19 of its sections.

| What | Is now |
| --- | --- |
| Glossary words that only the code uses, or that one page defines in place | In [names.md](names.md#words-of-the-code), or only on that page |
| Each guarantee's tests, planted bugs and meaning for Quillmart | In [guarantee-tests.md](../verify/guarantee-tests.md). The promises themselves stay |
| The changelog's list of fixes, and what they cost | In [fixes-of-0.6.0.md](fixes-of-0.6.0.md) |
| What the compiler adds for each step | Printed by `becalm explain`, and costed in [plan.md](../docs/plan.md) |
| Four whole programs that repeated others | Fragments, which no test checks |
| Three mechanisms that no operator can set | Below |

## Suspended workflows
A suspended workflow is looked at again when its client asks or the key of its threshold changes, and otherwise
after a pause: a second while few are suspended, and about a thirtieth of its wait so far when many are, up to 30 s. A call waits at most a minute, unless its service asks for longer.
Each limit stretches when tens of thousands of its own kind wait at one node, since those looks get only a fifth of its time. Neither kind delays a deadline.
If a service answers more suspended workflows than fit in memory, its responses wait their turn, and the group takes no new workflow until they have had it.
Of a response over 4 KiB, only what the program reads is kept, if that is much less. One that is still 16 KiB long waits for room even if its workflow is in memory. While many wait, further long ones are left unread, and their calls may be retried.
For a service that is down, each leading node has at most 64 retries of workflows that answered early in flight, and adds four for each round that the service answers.

## The shares of calls
A call counts once more for each 16 KiB of its body. One service may have four fifths of
those that the others leave. Retries may take half of that, and those that no client is waiting for an eighth. Until retries have an eighth, they go before new calls. While retries resolve their calls, both eighths are three eighths. Up to 16 places are kept for calls whose last attempt failed within a second, and 16 more for those that had a response within 10 s, so that those which hang cannot starve them. If new calls find no room,
first attempts that have taken far longer than usual are abandoned, and retried later.
No attempt is abandoned while its service fails to take connections or to acknowledge requests. Calls that are open when their HTTP/2 stream or connection ends are in doubt.

## How a node keeps intruders out
- When a gateway's buffers run short, it closes the connection with the most bytes times seconds held. When its connections or sessions do, it closes the oldest of the most numerous kind: silent, part of the way through a transfer, or kept alive. Long uploads are read after all other work, a client that hangs up holds nothing, and headers are charged by their decoded size.
- Both ends of a link sign fresh nonces with `peer_key`, and on loopback also both addresses. Callers that have not signed may have an eighth of a node's files, and 64 are accepted in an iteration. An address with over an eighth of those places displaces only its own callers. The admin port has a sixteenth, and is served 16 requests in an iteration.
- The check of `Host` stops DNS rebinding. `admin_key` is never sent. `resolve` signs the idempotency key that the operator typed, and a node resolves no call that has another.
