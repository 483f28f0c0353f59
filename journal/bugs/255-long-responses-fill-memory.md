# 255. Long responses took replicas to many times their memory

## How it showed
A tester of the clients and connectors had a service answer 2,000 orders with 250 KB each, of which the program read nothing. Replicas with 128 MiB of `memory` took up to 1,580, and their leaders were deposed.
Quillmart was hit too. No answer was wrong.

## Cause
A response for a workflow in memory was always delivered, and its whole body was journalled. The fixes of bugs [63](63-calls-in-flight-outside-the-account.md) and [93](93-responses-exceed-memory.md) bound only
responses that have come in part, and those of suspended workflows. Nor did anything bound the responses that the node's thread had yet to take.

## Fix
1. **A response of over 4 KiB is abridged** to the JSON of the value that the program reads (`abridge`, in `data/src/service.rs`). That is kept only if it gives the same answer and the same value when it is read again.
   So the journal has a response that the service could have sent, and its format is as it was. Every build with the workflow's version replays it alike, since a version covers its services' answers.
2. **One that is still 16 KiB long waits for room**, even if its workflow is in memory (`scheduler/responses.rs`). If too many wait it is dropped, and its call is retried. It is never dropped while an operator's decision waits,
   or once half of `retry for` is over.
3. **The calling thread reads long responses only as fast as the node takes them** (`server/src/calls/inbox.rs`), and none while many wait for room. The rest stay in the kernel, so few are dropped.
4. An operator's decision first delivers a response that waits. While long ones wait, it is also held until its call's attempt has ended, since that response may be unread.

## Test
`protocols/long_responses.rs`; `a_response_is_abridged_…`, in `emit-tests`; and `a_long_response_is_not_read_until_…`, in `server/src/calls.rs`.

These are single runs on real processes, on a very busy machine. No run after the fix had an election. The audit allows 288 MiB at 128 MiB of `memory`.

| Responses of 250 KB | Peak MiB before | After | Attempts after |
| --- | --- | --- | --- |
| 2,000 at once | 1,182 and 1,580 | 160 | 2,000 |
| 2,000 after 3 s | 659 and 363 | 171 | 2,000 |
| The same, in chunks | | 202 | 2,000 |
| The same, and the program reads all of each | | 169; in chunks, 278 | 2,000; 2,840 |
| Quillmart, 2,000 | 957 and 415 | 168 | |
| 10,000, with 1 GiB of `memory` | 3,094 | 716 | 10,000 |

At first a response in chunks counted against the budget of bug 63 while it waited in line. Half of them were then given up, and 2,000 calls took 4,128 attempts.

## Cost
- A long response that cannot be abridged is parsed twice. The journal no longer has the fields that the program ignores.
- While long responses wait, their group admits no workflow, and an operator's decision can be held for 30 s.
- A response that is left unread counts as a call in flight. It can reach the limit of 30 s, or be abandoned for a new call. Its call is then retried under the same key, or needs an operator if `retry for` is over.
- The line of long responses is one for all services, so one whose responses the program reads whole can delay the long responses of another. Short ones pass it.
- A connection that has carried a long response keeps about 50 KB of buffers. That is most of what the leader still takes.

## Review
At first only a workflow in memory kept its response late in `retry for`. A test showed that the burst itself suspends the others, so the attempt now carries that time.
Review on paper pointed out that an unread response can time out or be abandoned by the node's own doing. That is accepted: any bound on memory must give up some response in the end, and the retry has the same key.
Another tester made 1,200 calls with long responses, once with seven leaders killed. No answer was wrong, and the peak was 90 MB at 128 MiB of `memory`.
