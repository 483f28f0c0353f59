# 2599. After a restore, a booking that had been refused booked its seats

## How it showed
An independent test backed up `examples/seats` under load. Bookings that were at their takes were then told `sold_out`. After the restore and `resume` they took seats that had been opened since, and were `booked`.

## Cause
`reconcile abandon` left a workflow in the middle of a step, no command named it, and the manual for backups said to bar only what had changed a counter.

## Fix
A workflow at a take from before a recovery is listed with what bars it. `reconcile abandon` bars each that has no known effect, which undoes its take. The manual now says to bar refused requests too, which is still needed for one that had an effect before its take.

## Test
`a_workflow_at_a_take_is_listed_with_the_bar_…`, in `protocols/recounts.rs`, has the node's part.

## Cost
A request that was at a take is answered with 500 `abandoned` after a restore, as one between two steps is.
