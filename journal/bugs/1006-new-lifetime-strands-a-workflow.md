# 1006. A new lifetime stranded a workflow that had paid

## How it showed
Independent testing of expiry found it, with `expiry/new_lifetime_strands_a_paid_workflow`. A workflow waited at a call while an edit gave a state a lifetime. The key expired, the card was charged, and the request got only 504.

## Cause
The checker demands an `expired` arm after a lasting effect, but only of the version that has the lifetime.

## Fix
An edit is refused if a live workflow of the old version would need such an arm, for a lifetime or an `erase` of the new one. The first of two edits adds the arms, with a lifetime of 100 years.

## Test
`a_state_that_a_workflow_uses_after_a_call_…`, in `cli/tests/edits/in_flight.rs`.

## Cost
Such a lifetime takes two edits. One for a state that workflows use only before their effects still takes one.

## Still open
The first fix let no such state ever join an `erase` that its role already had, as independent testing found (`merges/state_can_never_become_erasable`): an arm needs a lifetime, and a lifetime joins the `erase`.
That edit is accepted again. An old workflow whose key is erased while it is in flight then still waits for an operator. The cure is to allow the arm on a state with no lifetime.
`so_does_one_whose_key_an_edit_has_since_made_erasable`, in `protocols/overtaken_merges.rs`, shows that wait, and is expected to fail.
