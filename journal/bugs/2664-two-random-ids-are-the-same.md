# 2664. Two parameters `from random` got the same id

## How it showed
By an independent test. Beside `number was key: Text from random`, a secret `key: Text from random` was the public number in 10 answers of 10.

## Cause
An id follows from its parameter's first name. First names were compared only after the parameters that a gateway supplies had been taken out.

## Fix
The checker rejects a new text in which two ids have one label. Renaming the newer parameter mends it.

## Test
`two_random_ids_may_not_have_one_first_name`.

## Cost
A text that has served keeps its ids, since a forgotten request must get them again, and `status` fails until it is mended.
