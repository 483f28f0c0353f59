# 804. A final refusal left a cart frozen

## How it showed
A mock provider gave a 402 whose type was `invalid_request_error`. That fitted none of Quillmart's answers, and every retry got it again, so the cart and its units stayed held.

## Fix
Quillmart takes that 402, and a payment that is `canceled`, as not charged. In doubt, each counts only with `Idempotent-Replayed`, like a decline. A 402 of any other type is still no answer.

## Test
`quillmart_takes_every_final_refusal_for_one`.

## Cost
The first fix widened two answers, which changed the fingerprint: see [830](830-wider-answers-strand-data.md).
