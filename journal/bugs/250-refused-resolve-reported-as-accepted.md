# 250. A second `resolve` that was refused was reported as accepted

## How it showed
A tester of the operator's tools found it on real processes. While a replica was away, a `resolve` with a refusal waited. A second, with a success whose body fitted no `answer`, was told that it would take effect. The first did.

## Cause
The command took any waiting decision for its own.

## Fix
The leader answers `POST /resolve` with its reason for a refusal, and the command fails with that. A refused answer also withdraws one that is waiting, since the operator no longer stands by it. The call stays halted and listed.

## Test
`an_answer_that_fits_nothing_is_refused_and_withdraws_the_one_that_was_waiting`, in `protocols/open_attempts.rs`.

## Cost
After a mistyped second command, the first must be given again.
