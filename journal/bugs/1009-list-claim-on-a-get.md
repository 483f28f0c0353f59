# 1009. A `GET` could not take a list from a token

## How it showed
The manual was tried as a new user would, in `manual/get_cannot_take_a_list_from_a_token`. `roles: List<Text> from "roles"` was rejected, since a query string cannot have a list.

## Cause and fix
`route` tested the type of every parameter. It now leaves out the claims.

## Test
`a_claim_may_have_a_type_that_no_query_string_can`, in `resolve/tests/tokens.rs`. It failed before. The fix costs nothing.
