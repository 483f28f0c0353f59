# 1128. A call with `GET` sent a body

## How it showed
Independent testing of clients and connectors found it (`clients/get_with_a_form_sends_a_body`). A server that ignores such a body answers another question.

## Cause
`check` only warned.

## Fix
It is an error, except for a program that is [deployed already](1122-unmarked-refusal-hides-a-charge.md). To send the form as a query would have changed the bytes of calls in flight.

## Test
`a_call_with_get_is_rejected_only_if_it_has_a_body`.

## Cost
A service that does read such a body must be called with another method.
