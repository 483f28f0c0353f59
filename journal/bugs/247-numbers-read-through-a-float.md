# 247. Numbers with a fraction were read through a float

## How it showed
A tester of the clients and connectors found it, on real processes. `799832757406494.00` got 400, as did 24 of 3,000 such numbers, although the reference allows whole numbers of fifteen digits to be written so. And `0.99999999999999999` was taken for 1.

## Cause
The JSON library rounds such a number to a float, and not always to the nearest. Both the runtime and the reference interpreter then asked whether the float was whole, so comparing them showed nothing.

## Fix
Both now decide from the number's text, with whole numbers only, and each in its own way.

## Test
`a_number_is_whole_only_if_it_is_exactly_so`, in `emit-tests`, failed before.

## Cost
The digits of a number are scanned twice, which was not measured on its own. A number that is only nearly whole, such as `1e-999`, is now refused.

## Review
A tester of the fix reran the first script, and found none wrong among 4,003 further numbers. But the runtime then still used a correctly rounded float where that seemed exact, and Rust's parser stops reading an exponent at 65,536.
So a response of 64 KiB that meant 10^589824 was read as 1. `a_long_exponent_is_read_whole` failed before the float was taken out.
