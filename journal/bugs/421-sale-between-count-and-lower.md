# 421. A sale between the count and `lower` put a sold unit back on sale

## How it showed
Stock forgot one sale of three units, and remembered the take of a checkout whose provider was failing. `reconcile list` succeeded, and two units were counted as unsold. The payment then went through. `lower` found two units, and changed nothing. Four were sold in all, and `status` was healthy.

## Cause
Only takes that the counter had forgotten were waited for. A count is true of one moment, and any commit after it makes it too high.

## Fix
`reconcile list` and `lower` also wait for each workflow that holds units of a held counter and may commit them by itself. A held shard gives no new take, so once `list` has succeeded, only the operator changes what is sold. `resume` does not wait for these.

## Test
`a_counter_is_not_recounted_while_a_payment_for_its_units_is_open`, in `cli/tests/examples/runbook.rs`.

## Cost
During a provider's outage, the recount waits for the open calls, or needs `--open-takes-are-sold`.
