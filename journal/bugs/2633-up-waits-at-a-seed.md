# 2633. `up` waits for ever at a mistyped seed

## Who found it
An independent test: `reported/up_waits_for_ever_at_a_mistyped_seed`.

## How it showed
With `put` for `PUT`, `up` never came up, and pointed to `status`, which passed.

## Cause
Every error of the client was taken for a gateway that was not ready yet.

## The fix
A seed's method and path are checked before the build. Only a failed connection, a timeout, 503 or 504 is repeated, and after ten seconds `up` says which.

## The test
`a_seed_that_cannot_be_sent_is_refused_and_never_repeated`.
