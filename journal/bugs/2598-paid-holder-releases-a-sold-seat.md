# 2598. After a restore, a holder that had made a call released a seat that was sold

## How it showed
An independent test restored a backup in which a reservation had sent a mail, held the only seat, and waited with a deadline. The seat had since been released and sold. By the manual's last resort the reservation lapsed again, and a second buyer got the seat.

## Cause
No workflow that had made a call could be ended while it might finish, and this one could not finish while its shard was held. The last resort said that such workflows must commit their takes, and nothing made them.

## Fix
A workflow from before a recovery can be abandoned between two steps, also after its calls, unless it holds a seal. So the hold can be ended before the count.
If it is barred instead, it is left to an operator at any release of a take that a step after its call has led to. A release that follows from a service's answer alone goes on, as that of a declined payment does.

The same test found that `reconcile abandon`, when repeated after `resume`, released takes that were to be committed. It now leaves those that hold takes, once the cluster is resumed.

## Test
In `protocols/recounts.rs`: `a_holder_that_has_made_a_call_can_be_abandoned_…` and `a_barred_holder_that_has_made_a_call_…`. The change to `reconcile abandon` has no test.

## Cost
After a recovery, an operator has to end each such barred workflow that lapses.

## Wrong guesses
At first a holder of a seal could be abandoned too. `a_paid_workflow_waits_for_a_replica_…` then ended one that was about to commit what it had paid for.
