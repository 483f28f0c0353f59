# 424. A take that had been released in what was forgotten was committed, and its unit sold twice

## How it showed
A workflow took the only ticket, could not read another shard, released the ticket, and said `unavailable`. Another request bought it. The workflows' shard was then recovered from a replica whose journal ended at the take.
`reconcile list` named nothing. After `resume` the read succeeded, and the first request was given the ticket too. `status` was healthy.

## Cause
A workflow from before a recovery confirmed its seals before it committed or called, but not its takes. A counter ignores a commit for which it has no hold. The counter's shard was not held, so no recount could have helped.

## Fix
Such a workflow also asks its counters whether they still hold its takes, and waits for an operator if one does not. It asks only if a step has ended since the take whose outcome may have been another the first time. So Quillmart and `ledger` never ask.

## Test
`protocols/released_takes.rs`.

## Cost
A counter does not remember how a hold ended. So a workflow that had committed its take in what was forgotten also waits for an operator, where it used to finish. In `seats` those are the bookings that were at their fold when the survivor fell behind.
