# 2665. A racy read could decide a wait's length, before a merge into the same state

## How it showed
By an independent test. With `wait count(users) hours` in place of an `if`, ten seats of ten went to both of two users.

## Cause
The deadline's count was not among what decides whether or when a step goes on. Nor was a runtime error: `let n = 1 / (1 - count(users))` is the same test.

## Fix
The path after a step depends on the racy reads in its deadline, and in its expressions if they can make it fail. The search for failures that judges retries decides that.
To count every expression of every step would reject `let n = count(users)` for a reply, which decides nothing.
An independent test found that the first fix rejected `cents / (before + cents)`, where `cents` is declared `Int(1..999)`. That divisor is now known to be positive.

## Test
`a_racy_read_may_not_delay_or_stop_a_merge_into_its_own_state`.

## Cost
Such a text must be mended at its next edit.
