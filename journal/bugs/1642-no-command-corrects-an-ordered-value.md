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
`resume` asks for it only where [a value says what is sold](1901-barred-booking-stays-booked.md). A workflow in flight that is not barred makes its fold on top of the corrected value.

## Large values
Independent testing of this fix found that the command stopped at a value of 20,000 bytes, with the lines before it done. A correction had to fit in one admin request of 64 KB, as JSON.

A longer batch now goes in signed pieces, which name its id, their offset and its length. A node keeps one such batch, for a minute after its latest piece, and carries it out when it is whole. A signature counts once, so no piece can come again.
A value that is over the program's budget is refused before anything is sent. The node needs about five times the value's size meanwhile, beyond its `memory`.

The test is `an_operator_corrects_a_value_that_fills_many_requests_…`.

Later testing stored 6 MB, and every read and fold of that key then got 422. The command allowed the whole budget, but a fold pays four times the size of what it stores. It now allows a quarter.
`no_value_is_set_that_is_larger_than_a_fold_can_store` failed before. A smaller value can still be too much for a costly request, as can one that another request has stored.
