# 163. A connection to a service kept the memory of its longest response

## How it showed
By reading, in [a second examination of the server](edge-review.md). In a test, one idle connection held 429 KB after responses of 256 KiB. A call is reckoned at about 20 KB, so a full pool of such connections would take several times a node's `memory`.

## Cause
The HTTP library doubles a connection's buffer while reads fill it, up to 408 KiB, and keeps it. [The budget for responses](63-calls-in-flight-outside-the-account.md) counts only what has been taken out of that buffer.

## Fix
The buffer is at most 32 KiB.

## Test
`a_connection_keeps_no_memory_for_a_long_response_that_it_has_had`, in `calls/pool_tests.rs`, weighs the connection with the allocator, and failed before.

## Cost
A response whose head is over 32 KiB can now count as no answer. A long response takes more reads, which was not measured. A connection that has had one still keeps up to about twice what a call is reckoned at.

## Review
Someone who had not written the fix had a service answer with heads of 16, 30, 40 and 100 KB. The first three were received, and the last counted as no answer.
