# 291. A response with half of a surrogate pair in the name of an unknown field never resolved its call

## How it showed
A tester found it on real processes. For `answer 200 ok: { id: Text }`, the response `{"id":"x","\ud83d":1}` fitted no answer, and the call was retried until an operator acted. As a request's body it got 400. Unknown fields are promised to be ignored.

## Cause
Every name of a record's object was decoded as a text before it was compared, and such an escape stands for no text.

## Fix
A name need only follow JSON's grammar, and one that is no text is unknown (`Name`, in `data/src/parse.rs`, and `Object` in the interpreter). As the key of a map it is still refused.

## Test
`odd_bodies_get_the_documented_answers`, in `emit-tests/tests/emitted/requests.rs`. It had [demanded the 400](../test-changes.md).

## Cost
Each name is searched once more, for a backslash. That has not been measured.
