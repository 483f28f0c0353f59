# 1127. `Retry-After` was lost with an unreadable body

## How it showed
Independent testing of clients and connectors found it (`clients/retry_after_is_lost_with_an_unreadable_body`). A service that asked for 60 s got 10 attempts in 10 s, if its body was too long, had Brotli, or might have been cut short.

## Cause
Such a response counted as none, and that had no place for the header.

## Fix
Every failure of an attempt has the pause that its head asked for, if one was read.

## Test
`retry_after_is_reported_although_the_body_cannot_be_read`.

## Cost
None is known.
