# 1904. A forgotten transfer keeps its credit in a shard that was not recovered

## Who found it
Independent testing of recoveries: `operators/barred_transfer_keeps_its_credit_in_another_shard`.

## How it showed
One of two shards of `ledger` was recovered by the manual. Unanswered transfers had credited payees in the other. The accounts ended with 47 to 58 cents more than had been deposited.

## Cause
The recovered shard forgot those workflows with their takes. No client was answered, so the operator's count lacks them, and their bars stop the repeats that would have debited the payers.

## What was done
`lower` now says when a counter that is not held has more than was counted, and the manual says what that means. That is no fix, since no command names the requests.

## What was not
| Option | Why not |
| --- | --- |
| Lower the payee too | Its shard serves, so the money may have been spent. |
| Do not bar an unanswered request | Its repeat would debit the payer, and credit nothing again. But no repeat need ever come. |
| List a counter's receipts, which have the increments' identities | This would let the operator find each payer, and is the fix that is left to try. It needs the same paging as [bug 426](426-recount-races-with-requests.md), and was not built. |

## Fix
The last option was built later: [a count names its increments](../named-increments.md), and `resume` needs that of each shard whose `once` adds to a counter. The credit is printed with its identity, so the operator debits its payer.
The test is `a_forgotten_requests_increment_in_another_shard_is_named_…`.

`--only-listed` at first earned that receipt with no whole comparison, as an independent reading found. A whole one now leaves a receipt of its own, `UncountedIncrements`, and the option is refused without that.
It is left even if the comparison fails, since on a busy cluster it always does, but only after the list has been printed. Like any receipt it belongs to one founding. The same test checks this.

## A lead
By reading, `reconcile abandon` takes any cluster that was ever restored for one that has just been. After a later forced recovery of some shards it could release takes that were sold. That procedure does not have the command, and nothing was reproduced. Now [a founding records that it is the restore's](../assuming-the-worst.md#a-founding-says-why-it-was-made), and `abandon` refuses under any other. `workflows_are_abandoned_in_bulk_only_until_…` tests that.
