# 2821. `send` rejected good rows, and sent others one at a time

## How it showed
An independent test found these in the fixes of bugs 2670 and 2671. One typing error rejected 98 other lots of the auction, and closing 40 lots took 20 s in place of 0.7 s. After `early`, one row in 100 went in if the key was `"{tenant}/{user}"`, or the fold was `n + old`. `--from-line 3` rejected 50 rows for a line 2 that had gone in.

## Cause
To wait is harmless if two keys merely may be equal, but to reject needs them to be equal. One digest served both, and was 0 for every key if any was unknown. Only `old ± x` was known as a sum. Skipped rows were taken to be among the rejects.

## Fix
A fold's place comes from its own key. Parts that are the same for all rows are left out of it. A key from a read, a call or the clock has no place, and a warning or the `_error` says so. Digesting the parameters behind such a key was tried first, but a call's result has none, so all its keys were equal again.

A fold that adds a constant at such a key has no order. Sums are recognised through `+`, `-` and records. A skipped row holds back others only if the file of rejects has it, and otherwise gets a warning.

The same test saw 2 million rows take 262 MB with a fold after `early`, and up to 218 MB with one busy key. The keys that hold back rows are now in a B-tree with smaller entries, and a waiting row's share of the tables is counted. One run of each then took 125 and 84 MB. No test of the project measures that.

## Test
`an_unknown_key_does_not_make_all_keys_equal`, `rows_go_one_at_a_time_only_if_their_keys_cannot_be_told_apart`, `a_sum_has_no_order_however_it_is_written` and `a_row_that_is_passed_over_holds_back_others_only_from_the_rejects`.

## Cost
At a key that cannot be computed, a row can overtake a reject or a fold after `early`, though not in silence. Serial numbers there are not in the file's order.
