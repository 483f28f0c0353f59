# 1008. A route's first `Option` field made it refuse clients that send no body

## How it showed
Independent testing of clients found it, with `clients/first_optional_field_refuses_old_clients`. After an edit that the manual calls safe, the repeat of a payment got 400, and so did each new request.

## Cause
A route ignored the body only while it had no fields. With any field, an empty body was not JSON.

## Fix
An empty body counts as `{}`, as a service's already did, in the runtime and in the interpreter. `/openapi.json` requires a body only if it has a required field.

## Test
`odd_bodies_get_the_documented_answers`, in `emit-tests`, expected 400 for an empty body whose fields are all optional. It now expects 200.

## Cost
None. A client that sent some other ignored body, such as a form, still gets 400 after such an edit.
