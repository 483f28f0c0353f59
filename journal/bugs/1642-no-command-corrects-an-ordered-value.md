# 1642. No command corrected an `Ordered` value

It was found by an independent reading of the journal (K41).

## How it showed
After a forced recovery or a restore, a value lacked its forgotten folds. Only the program's own requests could change it, if it had any that fit, and only after `resume`. So new folds went on from the old value, and could give a number out twice.

## Cause
Reconciliation was built for counters and seals.

## Fix
`becalm reconcile set` replaces values while their shard is held, and so takes no new fold. It brings back no key that is gone.

## Test
`an_operator_corrects_an_ordered_value_only_while_it_is_held_and_not_erased`.

## What is left
`resume` does not ask for it. A workflow in flight that is not barred makes its fold on top of the corrected value.

**Still open,** as independent testing of this fix found: one correction must fit in an admin request, so the command stops at a value of 20,000 bytes. No fix was tried.
