# 1470. Listed calls could not be told apart

## Who found it
Trying the manual as a new user would: `manual/listed_calls_cannot_be_told_apart`.

## How it showed
`reconcile calls` showed nothing of a payment whose id was in its address, or after the 2,000th byte of its body.

## Cause
A listing had only the start of each body, to keep it small.

## Fix
A listing has each stuck call's method, address, headers and whole body, but never its secret. Its pages are cut by those bytes. A status, and the leader's own list of troubled workflows, keep none of it.

## Test
`a_call_is_listed_with_its_whole_body_which_a_status_leaves_out`, which failed before the fix. The restores in `restoring.rs` look for the address.

## Cost
The file has one more column, `sent_to`, before `status`.
