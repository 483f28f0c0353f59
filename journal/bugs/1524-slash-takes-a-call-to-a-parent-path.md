# 1524. A client's `/` took a call and its secret to the parent path

## How it showed
Independent testing of the fix for [bug 1121](1121-parameter-takes-a-call-to-another-path.md) found it (`calls/slash_takes_a_call_to_another_path`). A service behind nginx had the address `{shop_url}/api/coupons/{code}`, with `code: Text(1..64)`.
The code `/` arrived as `/api/coupons/`, and the client was given all coupons. The code `spring/customers` arrived as a deeper path.

## Cause
The test of an address allowed for a proxy that decodes `%2F`, but looked only for dots. Such a proxy also drops empty segments.

## Fix
It is a runtime error if the path's escaped slashes leave more empty segments than they do without its parameters, in emitted code and in the interpreter. A logged call is left to an operator, as in bug 1121.
To refuse every such segment would have been simpler, but an author may write one: RabbitMQ's default virtual host is `%2F`.

## What is left
`a/b` is still sent as `a%2Fb`, which the reference promises and some APIs need. A proxy that decodes it reaches a deeper path, and the sender cannot tell such a proxy from such an API. So the script's second code still shows. An alphabet on the parameter rules it out.

## Test
`a_parameters_slash_that_leaves_an_empty_segment_is_a_fault_in_both_forms`. Without the fix `/` got 200.

## Cost
A parameter in a path can no longer be a whole URL, or begin or end a segment with a slash. Each call's path is scanned once more. Speed was not measured.
