# 352. Stripe's current API would have refused every charge

## How it showed
By Stripe's documents, since its version 2023-08-16 a payment that is confirmed at once must rule out redirects. Quillmart's did not, so a mock that was written from those documents gave 400, and every good card was "declined". It was never tried against Stripe itself.

## Cause
The project's own providers accepted what Quillmart sent. And a `form` could have only flat fields, so the program could not have said it.

## Fix
A `form` can hold records, lists and sets, as `a[b]` and `a[0]`. Quillmart sends `payment_method_types[0]=card`, and the project's providers refuse or report a charge without it.
Items always have indexes, since `a[]` cannot tell where one record ends. Maps are refused, since a client's key could hold brackets.

## Test
`a_form_has_the_fields_of_records_…` in `emit-tests`, and every case of `conformance.py` that pays.

## Cost
Each charge is 33 bytes longer. To run a Quillmart from before this against `quillmart-load provider`, give that `--old-api`.
