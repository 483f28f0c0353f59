# Calls in doubt

**The problem.** Two things could settle a call that had taken effect, without being evidence about its key: the refusal of a retry ([350](bugs/350-refused-retry-hides-a-charge.md)),
and an operator's word while an attempt was open ([351](bugs/351-resolve-overrules-an-attempt-behind-a-proxy.md)). Scripts showed both on real processes. The options below were weighed on paper, and only the chosen ones were built.

## Which responses count
| Option | |
| --- | --- |
| Doubt every refusal by default | The runtime cannot tell a refusal from a success. And for a service with no header, every decline after an election would go to an operator. |
| Give Quillmart's 400 a richer type and condition | Answers are in the fingerprint, so no cluster with data could take the fix. |
| Let conditions read headers | A journal has only the status and the body, so a replay could choose another answer. |
| A separate line that lists responses to ignore | A body of an unexpected shape would miss that line, and count. |
| **Provisos on an answer** | They decide only whether a response is logged, so they can be in the version alone. A test reads the body afresh, with a type of its own. What is not recognised does not count. |

The header alone is not enough. A provider does not save a 400, so one that follows from the fields would never be replayed, and would hold its cart for a day. Hence `or`.
Quillmart lists the codes that do follow from the fields, and not those that do not, since a code that it has missed then costs an operator's time and no money.

Any attempt that the node has handed to its host counts as sent, even if no connection was made. Telling those apart would spare only an invalid card during an outage, and a suspension forgets it anyway.
An attempt learns that it is in doubt when it is sent, and not when it asks for a place: a stale ticket can wait in the queue while another attempt comes and goes.

## When an operator's word counts
Three fixes had each added a case: open attempts, abandoned ones, broken ones, 502 and 504, and an earlier leader's. All are replaced by one wait, from when every replica has the halt.

| Where the wait's start is kept | |
| --- | --- |
| In the journal, as clock readings | It would survive elections. But it needs a new stored entry, and a lower bound on an age, where the readings give only an upper one. |
| Only from the first `resolve` that a leader gets | After an election, or a recovery's own halt, the list would say "in flight" until someone tried. |
| **In the leader's memory, with one start for all inherited halts** | It takes memory only for halts whose wait is running. Each election costs the whole wait again. |

## Changes to tests
- `open_attempts.rs` now runs with the default quiet time. Each old case is still refused, for 300 s where it was 31 s at most. Other scripted tests have a quiet time of 1 s, which their operator waits out.
- The simulator's quiet time is 4 s, its latest arrival of an attempt. Its operator gives one `resolve` at each visit, where it gave two.
- The audit's is 5 s, since its provider decides within 3 s. Its operator halts all expired calls first, and still offers its answer every second from the start.
