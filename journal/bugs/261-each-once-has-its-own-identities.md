# 261. The manual did not say that each `once` has identities of its own

## How it showed
A tester of compiled programs wrote a request with a `once` on each side of `if refund`, both with the same role, key and identity. One id was sent with `refund: false` and then with `refund: true`, and both went on.
The manual said that "of the events with one key and identity, only the first goes on".

## Cause
The manual described one step, and could be read as describing all the steps of a role. The reference interpreter keeps an answer under the step, the key and the identity (`OnceKey`), and so does the runtime.
That is what is meant. The guarantees speak of "one run and one answer for each `once`", and the `ledger` example has four of them at `Account`, whose answers are not all of one type. If they shared identities, a freeze could be given a deposit's answer.

## Fix
The manual now says so, and says how to make different requests exclude each other: with one `once` before their paths part. No code has changed.

No promise is weaker. P7 is about a request that is sent again, and P72 about what follows one `once`. A retry has the same fields, and the checker rejects a program in which a race or a setting could bring it to another `once`.
The tester's two requests differed in a field.

We did not reject two such steps in one request, as the tester also suggested. A payment and its refund may well share an id.

## Test
`each_once_has_identities_of_its_own`, in `interpret/tests/meaning.rs`, records the meaning. It passed before too, since only the manual was incomplete.

## Cost
None.
