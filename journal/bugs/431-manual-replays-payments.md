# 431. The manual's way to migrate paid for every order again

## How it showed
For an edit that cannot be made, the manual said to start a new cluster, and "move the data through the program's own routes". The only route that makes an order is the checkout.
A tester sent one again, and the card was charged a second time.

## Cause
A new cluster has none of the old answers, and its name is in every idempotency key.

## Fix
The manual says that there is no migration, and never to send old `once` requests to a new cluster. The cure is an export and an import that keep answers and keys, which do not exist yet.

## Test
None, since only the text has changed.

## Cost
None. The advice could not have been followed anyway, since nothing lists a state's keys.
