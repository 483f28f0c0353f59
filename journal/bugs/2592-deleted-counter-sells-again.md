# 2592. A deleted counter sold its units again after a rollback

## How it showed
An independent test retired a `Bounded` state, deleted it, and rolled back. A repeat of the only restock got 200, and a second buyer was confirmed for one ticket.

## Cause
The deletion left a marker, at which no step on a counter looked. The emitted code had no case for a counter that is gone either, and ignored an increment's outcome.

## Fix
An increment, a take and a read of a marked counter give `Expired`, and a settlement or a reconciliation never gives it a value again. The marker is read only if the counter has no value.

Reading the code showed a second way. A counter and its increments have different hashes, so a deletion that stopped between two pages could leave the counter without some of them. A counter now goes with the first of its increments.

A rule takes any outcome of a merge as final, so it drops its facts for a deleted key, as for an expired one. A workflow's merge into a deleted key gives `Expired`. After a call, with no arm for that, it waits for an operator. Both were only read, and not run.

## Test
`a_deleted_counter_is_gone_after_a_rollback_…`, in `protocols/edits/missing_states.rs`.

## Cost
In a group that has markers, one more lookup for a counter that has no value.
