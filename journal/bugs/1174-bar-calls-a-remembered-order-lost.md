# 1174. `bar` called a remembered order lost

## Who found it
The manual was tried as a new user would: `manual/bar_calls_a_remembered_order_lost`.

## How it showed
A request had a `once` for payments and one for refunds. A remembered payment's line got both `barred` and `answered`, and the order's first refund got 500 `abandoned`.

## Cause
Each line was barred at every `once` of the request.

## Fix
The operator names the `once` if there are several. The refusal lists them.

## Test
`a_line_is_barred_only_at_the_once_that_the_operator_names`. It needs the new option, so only the script was seen to fail before.

## Cost
Such a request needs one command for each `once`. To skip the others when one is `answered` would have left a forgotten refund unbarred.
