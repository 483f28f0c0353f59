# 1214. Some whole responses never resolved their calls

## How it showed
By independent testing of clients and connectors, in `clients/https_response_without_a_length_never_resolves`. A service that sends no length, and closes without `close_notify`, answered 19 times while its client got only 504.
Bugs [163](163-connections-keep-long-buffers.md) and [246](246-valid-calls-never-resolve.md) admit the same of a head of over 32 KiB or 1,024 headers.

## Cause
Under TLS, the end of the stream was an error. That guarded against nothing, since a body with no length counts only if it shows its own end.
The limits on heads came from an HTTP library that nodes no longer use.

## Fix
The end of the stream ends such a body under TLS too, in a cluster and in `becalm run`.
A head may be as long as a body, which is 256 KiB, and have 16,384 headers. What has come of it counts in the budget for responses, and it is parsed again only once it has ended.

## Test
`over_tls_a_body_that_shows_its_own_end_needs_no_length_and_no_close_notify` replaces a test that demanded the bug, and adds two cut responses. It failed before, as did `a_responses_head_may_be_as_long_as_its_body`.

## Cost
One small allocation for each response. A response with no length whose body is empty or a bare number still resolves no call that depends on that body.
No fix is possible: a service that dies sends the same bytes, and [bug 245](245-cut-response-taken-for-empty.md) shows what believing them costs. `status` names the call and the cause.
