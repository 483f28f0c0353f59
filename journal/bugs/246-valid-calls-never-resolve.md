# 246. Two kinds of valid exchange with a service never resolved their call

## How it showed
A tester of the clients and connectors found both, on real processes. A response with 101 short headers counted as no answer, although its head was far below the documented 32 KiB, so the workflow kept its holds after the service had charged.
And a form whose only field was `none` was sent with no `Content-Length`, which some services answer with 411 for ever.

## Cause
Both were defaults of the HTTP library.

## Fix
Every call gives its length. A response may have 1,024 headers, and the reference now says so. That is still a limit, since a parsed header takes about 100 bytes however short it is.
With none, a service could make each call in flight take a megabyte. A head of 32 KiB has room for more only if its lines average under 32 bytes.

## Test
`a_response_may_have_a_thousand_headers` and `a_call_with_an_empty_body_gives_its_length`, in `server/src/calls.rs`, both failed before.

## Cost
Parsing a response's head allocates two tables that were on the stack. That was not measured on its own.

## Review
A tester of the fix reran the first script, in which both calls now resolved, and found that a head of 32 KiB with 1,024 headers does too.
