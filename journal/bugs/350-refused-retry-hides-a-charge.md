# 350. The refusal of a retry hid a charge

## How it showed
A first attempt was charged and its response was lost. The retry got a 400 `invalid_request_error`, from another account or for a rate limit. Quillmart said `payment_declined`, and the shopper paid again.

## Cause
Any response that fitted an `answer` settled the call. But a provider gives some refusals before it looks the key up, and those speak only of the attempt that got them.

## Fix
An answer can have `unless` and `when in doubt needs "Header: value"`, and Quillmart marks its refusals. [The design](../calls-in-doubt.md) has the options.

## Test
`protocols/calls_in_doubt.rs`; `provisos_are_those_of_the_first_answer_…` in `emit-tests`; `a_400_that_does_not_follow_from_the_fields_hides_no_charge` in `conformance.py`. The simulator's services refuse in these ways, and it catches `InheritedCallIsNotInDoubt`.

## Cost
A first decline that comes to a retry takes one more attempt. A 400 that is not saved and does not follow from the fields, such as `resource_missing` for an unknown card, now holds its cart until an operator resolves it, if it comes to a retry.
Checkouts that the old Quillmart began keep its answers until they end. A request that a forced recovery has forgotten altogether runs as a new one, whose first attempt is not in doubt. No stored byte changes.
