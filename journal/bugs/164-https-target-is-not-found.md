# 164. A target that began with `https://` was not found

## How it showed
By reading, in [a second examination of the server](edge-review.md). HTTP/1.1 lets a client put a scheme and a host before the path, as proxies do (RFC 9112, section 3.2.2). The server dropped them only if the scheme was `http`, in lower case.
So over TLS such a request matched no route.

## Cause
The rule was written before the server spoke TLS.

## Fix
Either scheme is dropped, in any case of letters.

## Test
`a_target_may_name_either_scheme` failed before.

## Cost
None.

## Review
Someone who had not written the fix gave the parser eleven odd targets, such as a bare scheme. None made it panic, or was given a wrong path.
