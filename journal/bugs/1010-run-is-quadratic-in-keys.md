# 1010. `becalm run` never answered a merge into 12,000 keys

## How it showed
The manual was tried as a new user would, in `manual/run_never_answers_a_large_merge`. A cluster answered at once, and `run` gave 504 at every repeat.

## Cause
Each turn of a step looked at every part that was left, and then shifted them to remove one.

## Fix
A turn picks a part, and looks at the others only if that one must wait. It removes the part by a swap. A schedule can still bring about every order.

## Test
`a_turn_looks_at_one_part_of_a_step_unless_that_must_wait`, in `interpret/src/schedule.rs`, counts the looks. The fix costs nothing.
