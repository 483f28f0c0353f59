# 2637. A forgotten decline is repeated with other fields

## Who found it
An independent test: `clients/forgotten_decline_reuses_its_key`.

## How it showed
After a recovery, the repeat of a declined checkout sent its old idempotency key with another amount. The provider refused that, and the checkout waited for an operator.

## Cause
The manual had the operator bar only the calls that were carried out.

## The fix
It now asks for every call that a service has received. No node can check that file.
A new key after a recovery would end the clash, but also the provider's guard against a second charge.

## The test
None of its own. The script's control bars the declined request.
