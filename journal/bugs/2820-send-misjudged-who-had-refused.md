# 2820. `send` took a gateway's 401 for the program's, and a fixed claim for a changing one

## How it showed
An independent test found both in the fix of bug 2672. A program had `error 401 "unauthorized"` after its `once`. An answer was lost, the token expired, and a row that had counted was listed as rejected. And the ledger's 403 `forbidden` was unknown in a first run.

## Cause
An answer is known by its status and code, and only the gateway's 503 and 504 were left out. Every claim counted as something that can change between runs.

## Fix
A gateway's 400, 401, 404 and 413 never pass for the stored answer, and a 401 `unauthorized` stops a request that has a token. `sub` does not count as changing. Other claims still do, since a new token may have other roles.

## Test
`an_answer_that_a_gateway_gives_too_is_not_taken_for_the_stored_one` and `a_refusal_by_the_tokens_subject_is_a_reject`.

## Cost
A program's own error with one of those codes is unknown after a lost answer. A second run under another user's token can reject a row that the first has stored.
