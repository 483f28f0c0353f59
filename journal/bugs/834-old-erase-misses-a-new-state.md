# 834. An old version's `erase` left a new state as it was

## How it showed
By reading. An `erase` names the states of its own version. During a rollout or after a rollback it said that a key was erased, and left what the new version had written in a new state.

## Fix
Such a state takes two edits, like anything else that a live version could not handle.

## Test
`a_new_state_that_an_old_erase_would_miss_goes_out_in_two_edits`.

## Cost
One more rollout. A retired state was neither erased nor expired either, which is [806](806-retired-data-never-expires.md).
