# 1132. A setting in a header stranded accepted orders

## How it showed
Independent testing of clients and connectors found it (`clients/setting_in_a_header_strands_accepted_orders`). With `--set shop=Café` and `header "X-Shop" shop`, the cluster started, and accepted orders that could never be sent.

## Cause
The start checked addresses and secrets, but no header. Each call then met a runtime error, and its event kept the old value.

## Fix
A setting that is a header's value, or a part of one, must be printable ASCII. Every command and node that checks settings refuses any other, and names it.

## Test
`a_setting_must_be_ascii_only_if_a_header_sends_it`.

## Cost
None is known. A setting that reaches a header only through a function or an `if` is still found out at the call, and so is a client's own text.
