# 411. The repeat of a forgotten request took any refusal for its answer

## How it showed
By reading, and then in a scripted test. A forced recovery forgot a request that had made its call. Its repeat found the key in doubt, and waited until an operator reopened it.
It then sent the call under the same idempotency key, and took a refusal without the header that the program asks for. Its client would be told that nothing was paid.

## Cause
The fix of [350](350-refused-retry-hides-a-charge.md) had its own test of whether a workflow may have run before. That left out a seal which has found its key in doubt, which the test of [340](340-cancel-makes-money.md) has.

## Fix
Both use `may_have_forgotten_effects`.

## Test
`the_first_attempt_of_a_forgotten_requests_repeat_is_in_doubt_if_its_key_was`.

## Cost
Such a workflow needs one more attempt to be declined. A repeat that has no seal, or that comes after its key was reopened, cannot be told from a new request. Only `becalm reconcile bar` protects that.
