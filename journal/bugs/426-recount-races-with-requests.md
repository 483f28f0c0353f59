# 426. A recount is wrong if requests change its counter meanwhile

## How it showed
By reading. `reconcile lower` sets a counter to the operator's number, so it takes away whatever was added since the count. In `seats` and `ledger` it is clients' requests that add, and those of a shard that is not held go on.
At a counter that is not held, a sale since the count looks like a missing unit, which the operator then adds.

## Cause
A count is of one moment, and the command does not say which. A held counter gives no new take, but it accepts increments.

## Why it is open
The file could give the value that was seen before the count, and `lower` could refuse a counter that has changed since. That needs a way to read counters in bulk, and a busy counter would be refused every time.
Meanwhile the manual says to stop such requests.

## Test
None, since the cluster cannot tell such an increment from one that the count has left out on purpose.
