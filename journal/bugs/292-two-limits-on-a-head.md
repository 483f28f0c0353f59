# 292. HTTP/1.1 and HTTP/2 had different limits on a request's head

## How it showed
A tester found it on real processes. A write with 110 short headers got 431 over HTTP/1.1 and 200 over HTTP/2. One with 80 headers of 175 bytes got the opposite. The limits are promised to be the same.

## Cause
HTTP/2 had no limit on the number of headers, and counted 32 bytes for each beyond its name and value, as HPACK does.

## Fix
HTTP/2 counts fields as the lines that they would be in HTTP/1.1, and allows 100 headers too. All cookies count as one header (`Fields::add`, in `http/http2/request.rs`).
The sizes still differ by a few dozen bytes, since the request line is spelled differently.

## Test
`a_head_has_the_same_limits_in_both_versions`, in `net/src/http/tests/neighbours.rs`, failed before.

## Cost
A request with over 100 headers is now refused over HTTP/2.

## Review
A tester of the fix found that `host` beside `:authority` counted as two headers, and that 600 cookies of 13 KB in all were still refused. `cookies_and_the_host_take_no_more_…` failed before that was mended.
