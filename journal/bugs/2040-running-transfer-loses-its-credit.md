# 2040. A running transfer is confirmed although its credit was forgotten

## Who found it
[Independent testing of recoveries](../testers-0.6.0-recoveries.md): `recoveries/running_transfer_loses_its_credit`.

## How it showed
One of two shards of `ledger` was recovered under load, from a replica that had been down for 6 s. In both such runs, transfers that had had no answer got 201 after `resume`, and their payees had 85 and 108 cents too few.
`bar` had said `unchanged` of them, and `reconcile list`, `counters --increments` and `resume` had passed.

## Cause
This mirrors [1904](1904-barred-transfer-keeps-its-credit.md). The payer's shard has forgotten nothing: its workflow has stored the credit, has committed its take, and waits to fold a value of the held shard. The payee's shard has forgotten the credit.
The increment is in neither the operator's records nor the counter, which are all that [a count](../named-increments.md) compares. Only the workflow knows of it.

The one sign is that `lower` says of the *payer* that it may lack those units. The manual then has them added there. That makes the sum right, and leaves a confirmed transfer that has moved nothing.

## What was done
The manual now says to count such increments. `bar` shows those whose workflows have ended, and `becalm workflows` the others. That is no fix, and the listing lacks their identities.

## The fix to try
`counters --increments` also asks each leader for the increments that its unfinished workflows have made to the state, with their identities, and treats them as stored ones that the file must have. Those that a held counter lacks then go the way of `--add-forgotten`.
A workflow that has ended keeps no increments, so one whose answer nobody has heard is found only by `bar`. `resume` should therefore need the bars of a `once` that adds to a held counter, whichever shard it runs in.
