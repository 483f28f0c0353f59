# 1521. A `later` answer declined a paid call at an old address

## How it showed
Independent testing of the fix for bug 1123 found it (`calls/later_answer_ends_a_call_at_the_old_address`). One edit changed the default of a setting in the address from `v1` to `v2`, and added v2's refusal as a `later` answer.
`check --against` said that it could not end a call in flight. A call to v1 got 402 "Nothing was charged" all the same, and v1 took the money.

## Cause
Neither a `later` answer nor a setting is in a workflow's version. So the new code ran the old workflow, with its old settings, and took the answer for one of its own.

## Fix
An event ends with four bytes of a digest of the `later` answers that its gateway had. If the leader's are others, they count only while the event's settings are the leader's, as [lent answers](../lending.md) do.
An edit that adds one and changes such a default is refused, and `check --against` says what a `later` answer will do.

## Test
`a_later_answer_ends_a_call_at_an_old_address_only_if_its_workflow_began_with_that_answer` fails if a `later` answer always counts. The other is `a_later_answer_is_refused_if_it_would_end_calls_that_it_is_not_lent_to`, whose edits were accepted before.

## Cost
Four bytes in each admission of a request that has a `later` answer. A workflow that an earlier release began has no digest, so after a change of its settings a response that fits only a `later` answer leaves its call to an operator.
