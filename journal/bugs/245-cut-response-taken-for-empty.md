# 245. A response that was cut after its head was taken for `{}`

## How it showed
A tester of the clients and connectors found it, on real processes. A provider that gave its responses no length declined a payment, and died between the head and the body.
The program had `answer 200 paid: { error: Option<Text> } if it.error == none`, and told the client "paid", ten times of ten. Quillmart's answers all have required fields, so it was not affected.

## Cause
A response with neither a length nor chunks ends when its connection does, so a service that dies seems to have finished. [An earlier review](edge-review.md) had reasoned that JSON which is cut short does not parse.
That misses two cases: an empty body counts as `{}`, and the start of a bare number is a number.

## Fix
Such a response counts only if its body shows its own end. One that ends in a digit is no answer. An empty one has an *unknown body*, which fits an answer only if the status alone decides: that status has one answer, with no fields.
The call is otherwise sent again, under its key. `becalm run` has the same rule.

## Test
`a_response_that_may_have_been_cut_short_is_not_taken_for_a_whole_one`, in `server/src/calls.rs`; `an_unknown_body_fits_only_an_answer_that_the_status_decides`, in `emit-tests`;
and `the_reference_interpreter_asks_again_if_a_body_may_have_been_lost`. Each fails with its part of the fix taken out.

## Cost
A service that gives no length, and really does answer with a bare number or with nothing, no longer resolves a call whose answer depends on the body. That call is listed as stuck. Nothing can tell such a response from one that was cut.

## Review
A tester of the fix reran the first script, which now gave "declined" 40 times of 40, and cut responses at 1,189 points in eight framings with no wrong answer. A real body of one NUL byte passed for an unknown one, and is now no answer.
