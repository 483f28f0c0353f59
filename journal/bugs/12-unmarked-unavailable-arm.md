# 12. With no mark, a delay decided an answer and stored state

## How it showed
A program with no `ordered` mark waited for two approvals, and had `else unavailable => merge "refused" …`. Two loans had the same approvals. Two replicas were paused
for 4 s during the second, which was refused for ever.

## Cause
Whether a read needs a mark was decided by the kind of its state alone. But a read that can give up races with a timer, whatever it reads.

## Fix
A read with an `unavailable` arm needs a mark (`check/src/marks.rs`). The error offers both cures: remove the arm, or add the mark. The only other steps
that have this arm are `seal` and `take`, which always need one. The generator of random programs gives the arm only to marked reads.

## Test
`unmarked_read_that_can_give_up` and `unmarked_read_of_several_keys_that_can_give_up`, in `check/tests/programs/rejected_disguises.rs`, were accepted before the fix.
The program of the reproduction is now rejected.

## Cost
None when a program runs, and no example changes. A program that adds the mark has a racy read, with its rules, and another fingerprint.

## Review
An independent review tried the arm on an unmarked read with a threshold, on one of a state that can be sealed, on a `close` and on a `merge`. All four are rejected.
