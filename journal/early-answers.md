# Going on after the answer

## The problem
A checkout had to call the warehouse before it answered. With the warehouse down, the shopper was charged, waited 9.5 s and got 504.

| Option | Verdict |
| --- | --- |
| An outbox state, and a rule that may call | Every replica runs a rule, and none has a journal. It would need a second way to call, to retry and to show an operator. |
| A step that starts a second workflow | It needs a second identity and a second stored answer, and the two could share no hold. |
| Any `reply` may have steps after it | An arm ends at its answer, so the parser could not tell an arm's further steps from the main line's. |
| **`early` before an answer, and `done` at the end** | Chosen. The journal is already an outbox, and whatever waits in it already leaves memory. |

The design also had `retry for ever`. It was left out: `retry for 365 days` says as much, and a call that outlives its time is kept for an operator.

## The rules
1. **An early answer is an effect like any other.** Its intent has the status and the body, so it follows from the journal alone, with or without the program's version.
2. **It is told when that step ends**: once the intent is committed, and counters have heard of each earlier release.
3. **From its intent on, it is the workflow's only answer.** At `done`, or when an operator abandons the workflow, that answer is stored as any other is.
4. **It is a lasting effect, and counts as a call does.** A runtime error after it stops the workflow for an operator. Nobody is left to be told `partly_done`, so the rest would vanish unseen.
5. **What follows it takes nothing from requests.** Its calls use the part of a window that retries have, and never hold back an admission. It leaves memory after a second without progress.

## Attacks on paper
| Attack | What would go wrong | Why it does not |
| --- | --- | --- |
| The leader changes after the answer | A leader that finds a stored answer skips the rest, and releases the holds. | No answer is stored until the end. A suspended workflow's name has `Answer::Early`, which only a repeat reads. |
| The new leader lacks the version | It cannot compute the answer, so a repeat gets 504 after a 200. | Rule 1. |
| An operator cancels or abandons | A repeat gets 409 or 500 after a 200. | By rule 4 it cannot be cancelled, and by rule 3 abandoning keeps the answer. |
| The answer's lifetime passes while the receiver is down | A marker takes its place, the workflow stores it again, and it returns after a 410. | The sweep takes only answers that are stored as given. So the lifetime counts from `done`, and anything may go late. |
| The key is erased meanwhile | A repeat is shown erased data for as long as the receiver is down. | A repeat looks for the erasure first, and gets 410. The workflow runs to its end, as any that is past its `once` does. |
| A leader that does not know that it is deposed has the answer in memory | It repeats what its successor has erased. | [That was missed at first](bugs/2410-deposed-leader-repeats-an-erased-answer.md). A repeat waits for a commit. |
| A shard is split or merged | The duty is lost. | It is a journal, which moves with its partition, as its answer's name does. |
| A forced recovery commits a deposed leader's intent | It is told, although the real leader told another. | The same holds of a stored answer in such an entry. |
| A held shard has a workflow just before its early answer | It answers before the operator could bar it. | The step waits for `resume`, unless the workflow has made a call, which is the rule for any answer. |
| A recovery or a restore forgets the delivery | The call is made again. | It has the same key and body. After a restore it is halted for the operator, like every call. An operator can [bar it](bugs/901-early-answer-cannot-be-barred.md). |
| A recovery or a restore forgets the whole workflow | The order was confirmed, and is never delivered. | Nothing prevents this, as nothing keeps its order. The client's repeat runs it again, under the same key. |
| A key that a later step needs has expired | The workflow stops for an operator. | The checker demands an `expired` arm, as it does after a call. |
| A seal is held past the answer | The client is told of an order while its cart is frozen, for as long as the receiver is down. | The checker rejects it. |
| An edit adds `early` | A repeat of an older request runs the new steps. | It gets its stored answer, and a workflow in flight keeps its version. |

## On real processes
These are single runs, on a machine whose load from other work was from 50 to 300. So the counts mean more than the times.

One shard of three nodes, with 512 MiB each, took 225,157 orders in 15 s while their receiver refused connections. Every answer was 202, at a median of 30 ms over 512 connections.
The receiver came up 18 s later. Within 18 s more it had each order, exactly once. The largest node had 470 MiB with the backlog, and 538 MiB as it delivered.

With four shards, a receiver that came back met every leader's retries at once, which used up its 20,000 descriptors. [They now begin slowly](bugs/904-receiver-meets-all-retries.md).
