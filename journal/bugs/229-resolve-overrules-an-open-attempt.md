# 229. `resolve` overruled an attempt that was still open, so a shopper who was declined was charged

## How it showed
A tester of the operator's tools found it on real processes. A call was listed as no longer retried while its last attempt was open at a slow provider. The operator asked the provider, which had no record yet, and resolved the call with a refusal.
The provider then took the money. The client was told `payment_declined`, and its next checkout charged the cart again.

## Cause
A decision waited for every replica, but not for the attempt.

## Fix
A `resolve` that comes while an attempt may be open halts the call, and is refused (`refusal_of` in `leader/workflow/halting.rs`). To keep the decision until the attempt has ended would not do, since the attempt may take effect and still end without an answer.
An attempt may be open if this leader has sent it or handed it to the calling thread, whether or not its workflow is suspended; if its response is in the run queue; or if the workflow is inherited and the leader is less than 31 s old.
The list of workflows says so, as `may_be_in_flight`.

No node can know whether a service is still working on an attempt that has timed out. The manual says what an operator must make sure of. That also goes for a paused predecessor, and for a predecessor's attempts if the workflow is from before a forced recovery.

## Test
`protocols/open_attempts.rs`. `an_operator_does_not_overrule_a_long_response_that_waits` fails if a decision does not first deliver a waiting response. One in the run queue is delivered by the same line.

Some tests had resolved a call that was hanging. Those in `flow_control.rs` now have the service answer it, and one in `confirmed_decisions.rs` lets it time out first. The operators of `random_suspensions.rs`, of the tests on real processes and of the audit repeat a `resolve` that was refused for this reason.

## Cost
For 31 s after a change of leader, no inherited call can be resolved. A call whose attempts all hang takes two commands, up to 30 s apart. The admin port's answer to `POST /resolve` has changed, and its lists have a new field.

## Review
A tester of the fix showed the same wrong answer again, on real processes. The refusal promised that no further attempt would be made, before the halt was committed. If the leader then died, its successor went on retrying, and took the operator's second answer.
Now a leader takes no answer for a call that it is still retrying: it halts the call, and refuses. So a stuck call always takes two commands, with a question to the service between them.
`an_answer_is_not_taken_for_a_call_that_is_still_retried` failed before that. The operator of the scripted tests now repeats a `resolve` once if it is refused in this way.

A second tester got the wrong answer twice more. If `retry for` ran out between the operator's question and the command, the first command was taken. So now every call must have been halted before, and `nor_is_it_for_one_that_has_expired_…` failed before that.
And the command repeated itself after a forged 401, or advised a repeat after a lost answer. It now fails after a 401, and its advice says to ask the service again. `a_resolve_whose_answer_is_forged_or_lost_…`, in `cli/tests/examples/on_the_path.rs`, fails without either change. Nobody has attacked this last repair.
The simulator's operator repeats a refused `resolve` once, as that of the scripted tests does.
