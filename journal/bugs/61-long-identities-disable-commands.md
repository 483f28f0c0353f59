# 61. Long identities disabled `workflows`, `cancel` and `resolve`

## How it showed
While a stranger sent five requests a second with identities of 60,000 characters, all three commands failed.

## Cause
A page of the list has 256 keys and identities, as hex, and that was more than the admin port buffers or the tool reads. `cancel` and `resolve` read the list first.

## Fix
A listed key or identity is cut short after 1,000 bytes, and ends in `...`. So a page has about 1 MB of them at most. The commands name a workflow by its number, and a call by its idempotency key.

## Test
`a_workflow_is_listed_briefly_however_long_its_key_and_identity`, in `protocols/long_waits.rs`, failed before.

## Cost
A key that is cut short is shown as bytes, and not as a value.

## Review
Read by someone who had not written it. No flaw was found, and no further test was written.
