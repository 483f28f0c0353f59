# 835. Edits that changed no repeat were refused

## How it showed
Of 25 ordinary edits of the examples, three were refused without need: moving a merged record into a function, a `match` on a new optional parameter, and a test of one before a `once`. A fourth, a new type of identity for a counter, was rightly refused, but its advice could not be followed.

## Fix
The digests that are compared for repeats now see through calls, and through tests that an absent parameter decides. Those that folders keep are computed as before. The fourth error says to use a type that the counter has.

## Test
`ordinary_edits_are_accepted`, and the test of refusals beside it.

## Cost
After 1,000 calls in one request, the rest are compared as calls.
