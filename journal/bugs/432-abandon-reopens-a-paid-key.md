# 432. Abandoning a workflow reopens a key whose payment is kept

## How it showed
By reading the manual. A workflow pays, and then has a runtime error before its commit. The operator keeps the payment, and abandons it with its takes committed.
Its seal is released all the same, so another request can seal that key and pay again. The first was told 500 `abandoned`.

## Cause
A committed seal needs a note, which only the program can compute. `becalm reconcile sealed` marks a key without one, but only in a shard that has been forced to recover.

## Why it is open
No fix has been tried. `--abandon` could ask for a verdict on the seal, as it does on each take, and store that mark. That changes the operator's decision, which is journalled.
Meanwhile the manual says to refund such a payment, and so does the refusal of a plain `cancel`, which is where the operator gets the digest.

## Test
None yet.
