# 06. A seal by a key of another type was thawed while it was held

## How it showed
A program ran its workflow at `Checkout[some(name)]` and sealed `lines[user(name)]`, where `user` is the second variant of an enum.
With four groups and a payment that took 4 s, adds were acknowledged during the payment and were missing from the committed orders. Nothing had failed.

## Cause
The checker gives equal expressions one number, and numbered a variant by its index and payload alone. So it took the two keys for one, and marked
the state as sealed by its own key. Their bytes differ, so the replicas reported the frozen key to a group that had no lock on it, which thawed it.

## Fix
The type of an expression is part of its number (`check/src/values.rs`), at every level. Values of one type are equal exactly when their bytes are,
so this covers every kind of expression: a `none` or a `[]` inside a record, as well as the variant that showed it. The error says that the types differ, and which role to change.

The numbers have three other uses, which were read for the same mistake. A constant key is compared only within one role, and so within one type. The order of a
fold needs only that two keys tell the same events apart. Increments whose identities have different types were already told apart by `resolve/src/identities.rs`.

## Test
`sealing_by_a_key_of_another_type` and `sealing_by_a_key_with_a_part_of_another_type`, in `check/tests/programs/rejected_disguises.rs`, were accepted before the fix.
`sealing_by_the_same_variant` shows that ranges do not make two types. The program of the reproduction is now rejected.

## Cost
None when a program runs. A program like the one above no longer compiles, and to change its role's key changes its fingerprint.

## Review
An independent review tried seven more seals by another key: the same variant of another enum, a list for a set, reordered fields, reordered parts of a text, and a choice among constants. All were rejected, with advice.
The same call of a function on both sides is still accepted.
