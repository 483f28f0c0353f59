# 1211: a finished request whose answer has gone is told 500 `partly_done`

**Open.** It was found by independent testing of clients and connectors. [Its test](../../verify/bugs/clients/expired_answer_says_that_a_paid_request_stopped_short.py) is expected to fail.

- **Wrong answer,** with no loss. Plain use: a request merges before its `once`, and is repeated after its answer has expired or been erased.
- Promise: P111, such a repeat "gets 410"; P150, erased answers "get 410 for good".
- Seen: two requests had paid and ended. Their repeats got 500, "the rest could not be done", though the rest was the payment. It showed in 2 of 2 runs. The control passes.
- Cause: `Gateway::resume` (crates/runtime/node/src/gateway/mod.rs:243) takes any 410 from a `once` for a workflow that stopped with no effect. An answer that has gone has the same bytes. The merge counts as stored even if it added nothing.
- Doubt: docs/language.md gives 500 for a *step* that meets what is gone after a lasting effect. P111 and P150 have no such exception.
- Direction: tell an answer that has gone from a stored refusal, and pass it on as 410.
