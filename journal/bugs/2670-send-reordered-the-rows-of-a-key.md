# 2670. `send` stored a key's older row over its newer one

## How it showed
Two independent tests found it. With a `once` at `Account[data.account]` or `Member[lower(email)]`, up to 37 of 50 keys ended with an earlier row's value, and every row was done. The warning of a repeated identity missed the same cases.

## Cause
A row's turn was a digest of the parameters that the key uses. Equal parameters give equal keys, but the order needs the converse. Nor did a fold at another key than the `once`'s have any order.

## Fix
`forecast.rs` computes the keys and the identity with the interpreter. A row waits for every earlier row that shares the key of its `once` or of a fold. See [the design](../send-guesses-nothing.md).

## Test
`rows_wait_for_each_other_just_if_they_come_to_one_key`, `a_repeat_is_known_by_its_computed_identity`, and `an_import_that_is_killed_repeated_and_corrected_equals_each_row_sent_once_in_order`.

## Cost
Rows go one at a time if a key needs a claim or a read. Rows that fold at one key take turns, unless the fold only adds.
