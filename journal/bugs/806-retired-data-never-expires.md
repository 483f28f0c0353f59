# 806. What was retired never expired

## How it showed
By reading. A `retired` line has no lifetime, so a retired state's keys and a retired request's answers stayed for good, and `erase` missed that state.

## Fix
A state whose keys expire cannot be retired. Its declaration is no longer than the `retired` line that would stay in its place, and it says when keys go and who decides that.
Deleting a retired state's keys at once would have left a rollback without them.

A request has to be retirable, since that is how a `once` is changed. Its answers keep their lifetime while a carried version has it. When none has, nobody can ask for them, so the sweep takes each one that has a stamp.
If the group has no lifetime left, each new leader makes one round for that.

## Test
`a_state_whose_keys_expire_cannot_be_retired_but_may_be_left_unused` and `the_answers_of_a_retired_request_go_only_if_they_had_a_lifetime`.

## Cost
That round reads the group's keys after each election, at up to 6.6 MB a second. A state that 0.3.0 has retired keeps its data, and so does an answer that was retired before any sweep had stamped it.
Unless an `erase` covers the state, the refusal is the compiler's and not a clause, so that released programs keep their clauses.
