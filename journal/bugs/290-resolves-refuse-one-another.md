# 290. `resolve` commands that ran at once refused one another

## How it showed
The check of the promises found it, in `backup-payments` with seed 44058, where 7 of 24 commands failed with "it asks for a new signature". A tester then had about half of 24 fail in each of three rounds. No answer was wrong.

## Cause
A node has one challenge, which each command uses up, so [commands are repeated](252-commands-use-up-challenges.md) after a 401. The last fix of [229](229-resolve-overrules-an-open-attempt.md) stopped that for `resolve`, since a forged 401 may hide that the call was halted.

## Fix
A node remembers its last 1,024 challenges, and which command used each up. If another command comes for one of them, it was never carried out and never can be, and the node signs the 401 (`Guard::refuse`). `resolve` is repeated after a signed 401, and after no other.
Letting several commands share a challenge would have been simpler. But someone on the path could then hold a `resolve` back, and release it after a later one had halted the call.

## Test
`a_resolve_whose_challenge_another_command_has_used_up_is_sent_again`, in `cli/tests/examples/on_the_path.rs`, and `a_refusal_is_signed_only_for_a_command_that_was_never_carried_out`, in `server/src/admin/guard.rs`.
The first failed before. On real processes, three rounds of 24 commands at once then all succeeded.

## Cost
A token now ends with its challenge, which older nodes take for part of the nonce. Of two commands that are the same in every byte and run at once, one still fails, since the node cannot tell it from a copy.
