# 130. One client can keep others from their long answers

**This is still open, and no fix has been tried.**

## How it showed
In the review of [bug 70](70-long-answer-is-never-delivered.md). One client asks for a long answer, reads none of it, and asks again when its connection is closed 10 s later. Every other answer that is
longer than the gateway's buffers may be gets 504 meanwhile. Shorter answers are not affected. Before that fix, nobody got such an answer at all.

## Cause
One long answer at a time may pass the limit on buffers, and its place goes to whichever comes first. Clients cannot be told apart, and one that was given 504 has no turn.

## A direction
Taking the place from a client that reads nothing is not enough, since it can read slowly, or ask more often than the others do. Requests for long answers would have to queue, and be run again in their turn.
Until then, give gateways enough `memory` that their buffers hold the program's longest answer.

## Test
`a_client_that_reads_none_of_its_long_answers_does_not_keep_others_from_theirs`, in `server/src/http/tests/long_answers.rs`, is expected to fail.
