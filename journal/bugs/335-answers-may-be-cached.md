# 335. Behind a cache, a cart was read without its acknowledged add

## How it showed
A comparison of our answers with RFC 9111 found it. A 200, 404 or 410 that says nothing about caching may be stored by a shared cache, for a time that the cache chooses.

## Cause
No answer had `Cache-Control`.

## Fix
Every answer has `Cache-Control: no-store`: over HTTP/1.1 and HTTP/2, on the admin port, and in `becalm run`. Errors have it too, since a stored 404 would hide an item that has since been made.
`no-cache` would have been enough for fresh reads, but lets a cache keep a cart, whose id is a secret.

## Test
The client of `cli/tests/examples` asserts the header on every answer, from the interpreter and from clusters. `http/tests.rs` and `http/tests/http2.rs` check each encoding.

## Cost
25 bytes for each answer over HTTP/1.1, and 11 over HTTP/2.
