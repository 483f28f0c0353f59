# 1121. A client's `../` took a call and its secret to another path

## How it showed
Independent testing of the documents' warnings found it (`defaults/parameter_takes_a_call_to_another_path`). A service behind nginx had the address `{shop_url}/api/coupons/{code}`.
The code `../customers/ada` was sent as `..%2Fcustomers%2Fada`. nginx decodes a path before it resolves dots, so the client was given a customer's record.

## Cause
The test for dots split the path first, and then decoded each segment. [Bug 11](11-dots-beside-a-parameter.md) had left that gap open.

## Fix
The path is decoded first, split at `/` and `\`, and cut at `;`, `?` or `#`, in emitted code and in the interpreter. No call's bytes change, and `a/b` is still sent.

A stricter test would have broken the replay of journals that have such a call, and stranded their holds. So a flow is told how many calls its journal has, and refuses none of those.
One that has ended is replayed. One that is pending is sent no more, and is listed for an operator to resolve.

The other ways from a client's text into a call were read again. It cannot reach the host. In a query, every byte but letters, digits and `-._~` is escaped. A header must be printable ASCII.
An empty text still gives an empty segment, as the reference says, and a server that decodes a path twice is not guarded against.

## Test
`dots_that_a_parameter_makes_with_what_is_beside_it_are_a_fault_in_both_forms` has the new cases. `a_logged_call_with_dots_is_left_to_an_operator_…` is new. Both are in `emit-tests`.

## Cost
A text such as `a/../b` is a runtime error even for a service that would not decode it. A replay decodes its whole journal before it begins. Speed was not measured.

**The tests, with the fix taken out.** Both fail if the path is not decoded.
