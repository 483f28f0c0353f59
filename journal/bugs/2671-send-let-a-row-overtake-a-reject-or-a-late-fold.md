# 2671. A row overtook a reject of its key, or a fold after an early answer

## How it showed
An independent test saw 30 of 100 keys out of order when the fold came after `early`. The other case was found by reading: a corrected reject is sent last, so `last` stored it over the later rows of its key.

## Cause
A row's turn ended when it was answered or rejected, although its fold was yet to come.

## Fix
`order.rs` rejects the later row, and names the earlier one. The rejects keep their order, so they can be sent together.

## Test
`no_row_is_folded_ahead_of_a_reject_of_its_key`, `no_row_can_overtake_a_fold_that_follows_an_early_answer`, and the property test of bug 2670.

## Cost
A request that folds after `early` takes one row of each key in a run. A reject whose key cannot be read holds back nothing, and its `_error` says so.
