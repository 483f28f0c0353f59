# 341. One bad input made money

## How it showed
A transfer took from its payer, credited its payee, and then divided by a number from the request. With zero, the client got 422, the payee kept the money, and the payer got it back. There was no fault and no operator.

## Cause
A runtime error released the holds and answered with a refusal, unless the event had made a call. A flow with no `once` was also told 422 after its merge had been stored.

## Fix
After a lasting effect, a runtime error leaves a workflow that has a hold to an operator. Any other event is told 500 `partly_done`. See [Naming the effects](../naming-the-effects.md).

## What it cost
In a program that can fail between an effect and a commit, a client's bad input now keeps units held and makes `status` fail. `becalm check` warns of such places. Going over the budget after an effect is no longer 422.

## Test
`a_runtime_error_is_a_refusal_only_if_nothing_can_have_been_stored`, in `protocols/half_done.rs`, and `half_done.rs` of the interpreter and of the command. The simulator catches the old behaviour as `ErrorRefusesAfterChange`.
