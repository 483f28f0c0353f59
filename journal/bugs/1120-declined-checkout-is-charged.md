# 1120. A declined checkout was charged

## How it showed
Independent testing of clients and connectors found it, with unchanged Quillmart and no fault in the cluster (`clients/declined_checkout_is_charged`).
Thousands of large checkouts waited for a slow provider, which then gave a 400 that it does not save. Some 10 to 120 ms later it got another attempt, and charged. The shopper was told `payment_declined`.

## Cause
An accepted response could wait in two places: among those that lack room, or in the run queue, for want of time. Only the first was known to the code that brings a suspended workflow back.
A workflow that came back while its refusal was in the run queue saw no attempt in flight, and sent another. The refusal had been judged as the answer to a first attempt, and it then ended the call.

## Fix
Every accepted response waits in one place, `leader/responses.rs`, and the run queue has only its turn. `Workflow::attempt_call`, where every attempt begins, counts a waiting response as an attempt in flight.
`Calling::send` asserts that there is neither.

| Option | Why not |
| --- | --- |
| Teach each way of paging in about the run queue | There were four, and the next would be forgotten too. |
| Judge the response again when it is delivered | The needless attempt would still be sent, and a plain decline would be left in doubt. |
| Take responses out of the run queue altogether | They would go either before all other work or after it. Under load one of the two would starve. |

## Test
`protocols/waiting_responses.rs` failed before the fix. Its first form passed, because the repeats that were to bring the workflows back were queued behind the refusals.

## Cost
Each attempt looks its workflow up in a map that is nearly always empty. Speed was not measured.
