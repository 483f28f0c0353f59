# 360. A secret of another account paid again

## How it showed
The provider charged, and its answer was lost. The secret was then changed, by a rolling restart, to one of another account at the same address. One cart was charged by both accounts.
Another, whose card the new account did not know, was told `payment_declined` although it had paid, and could pay again. `status` was healthy.

## Cause
A leader sent its own present secret to any address that its settings had. Nothing told a rotated key from another account's.

## Fix
A workflow is [pinned to its gateway's account](../pinned-accounts.md). A leader that has no key of that account withholds the call, and `status` and `workflows` say what it lacks.

## Test
`protocols/secrets.rs`, and `a_call_is_withheld_from_another_account_and_the_operator_is_told_what_to_do` on real processes.

## Cost
Sixteen more bytes in each admission, for each service with a secret. A bare key can no longer be rotated by overwriting it: the secret must name its account, or the key that it replaces.
