# 801. The servers missed rules of HTTP

## How it showed
`HEAD` got 404. Answers had no `Date`. A request with no `Host` was served. `/c%61rts/c`, two spaces after `Bearer` and a space before a chunk's extension were refused.
A 205 had a body, and the OpenAPI document gave a 204 one. Several frames that RFC 9113 makes errors were dropped, so their sender waited for ever.
`becalm run` refused an object whose first key was `$serde_json::private::RawValue`, which a cluster took.

## Fix
- The date is formatted once a second. A route's fixed segments are decoded only if no route fits as written.
- A bad `Host` gets 400 from the gateway, and not from the parser. The request's end is known, so its connection stays open. The admin port needs no `Host`.
- In HTTP/2, one number tells a client's fault from a frame that crossed our reset: the highest stream that we have reset. A head is told from trailers by its `:method`.
  No new connection error can be caused by a client behind a balancer.
- The interpreter splits JSON with `IgnoredAny`, and no longer with `RawValue`.

## Test
`cli/tests/examples/http_rules.rs`, on both servers, and `net/src/http/tests/http2_errors.rs`.

## Cost
Each answer is 37 bytes longer over HTTP/1.1, and 32 over HTTP/2. Conditional headers are still ignored. A bare LF, a folded header and `GET http://host?query` are still refused, since a proxy might read them differently.
