# 58. HTTP/2 runs a target with a fragment

## How it showed
`DELETE /carts/c/lines/a#/../../../public/logo.png` got 400 over HTTP/1.1, and removed the line over HTTP/2. A proxy and the gateway could disagree about a request's path.

## Cause
`h2` parsed `:path` as a URI, which drops the fragment before the server can see it.

## Fix
The server reads `:path` itself, and gives 400 for a fragment, a space, a control character, or a target that is not a path. A second `Host` gets 400 too, as over HTTP/1.1. See [the design](09-http2-connection-takes-all-memory.md).

## Test
`a_target_or_a_method_that_http1_refuses_is_refused` failed before the fix. The reproduction is refused over both versions.

## Cost
None beyond that of the design.

## Review
An independent review compared, by reading, what the two versions accept as a target, a method and a header. It found no target that HTTP/2 runs and HTTP/1.1 refuses for its fragment.
