# 1524. A client's `/` took a call and its secret to the parent path

## How it showed
Independent testing of the fix for [bug 1121](1121-parameter-takes-a-call-to-another-path.md) found it (`calls/slash_takes_a_call_to_another_path`). A service behind nginx had the address `{shop_url}/api/coupons/{code}`, with `code: Text(1..64)`.
The code `/` arrived as `/api/coupons/`, and the client was given all coupons. The code `spring/customers` arrived as a deeper path.

## Cause
The test of an address allowed for a proxy that decodes `%2F`, but looked only for dots. Such a proxy also drops empty segments.

## Fix
It is a runtime error if a parameter adds a segment to the decoded path, or leaves one empty, in emitted code and in the interpreter. A logged call is left to an operator, as in bug 1121.
The sender cannot tell such a proxy from an API that needs `a%2Fb`, so the author says which it is: the service's parameter names `/` in its alphabet, or 0 as its least length.
Independent testing then cut `/users/{name}/avatar` short with `ada?`, behind an nginx that passes a captured path on. So `?` and `#` now need such an alphabet too.
What the author writes out is always sent. RabbitMQ's default virtual host is `%2F`.

| Option | Why not |
| --- | --- |
| Refuse only a slash that leaves an empty segment | The first fix. `spring/customers` and the empty text still got through |
| Have the checker demand an alphabet without `/` | It would reject most programs with such a call, and a computed text keeps to no alphabet |
| Escape the slash twice | A service that is behind no such proxy would get another text |

## Test
`a_parameter_that_adds_a_segment_or_leaves_one_empty_is_a_fault_in_both_forms` and `a_services_parameter_may_have_the_slashes_or_the_empty_text_that_its_type_names`. With the fix taken out, both fail.
Behind a real nginx, both of the script's codes now get 422.

## Cost
A program that sends `a/b` or an empty text in a path must now declare that, and such a call that is in flight at the upgrade waits for an operator. Speed was not measured.

## A path that is decoded twice
Independent testing of clients then sent the name `%2e%2e%2Fadmin`. Behind an nginx that passes a captured path on, it is decoded twice, and reached `/admin/avatar` with the secret.
The test of an address had decoded it once, and two of our tests even demanded that `%2F` and `%2e%2e` be sent. It now decodes until no escape is left, in one pass, so the number of proxies does not matter. `100%` and `a%20b` are still sent.
`a_parameter_stays_in_its_segment_however_often_the_path_is_decoded` failed before that. Each call now copies its path once. That was not timed.
