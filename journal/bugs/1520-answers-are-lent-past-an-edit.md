# 1520. Answers were still lent to calls that they were not written for

## How it showed
Independent testing of the fixes for bugs [1123](1123-new-apis-answer-declines-a-paid-call.md) and [1134](1134-answer-lent-through-another-request.md) found two more ways.

| Script | The edit | Result |
| --- | --- | --- |
| `calls/answer_is_lent_though_an_argument_moves_the_call` | `call charge("v1", …)` became `"v2"`, which is part of the address, and v2's refusal was added. | A call to v1 got 402 "Nothing was charged", and was charged. |
| `calls/looser_answer_is_lent_past_a_stricter_service` | The test for `succeeded` moved into the answer of the next service. | An unpaid order was confirmed, which neither version would do. |

## Cause
The digest that compared the two versions listed what mattered, and missed the call's arguments and the other services' declarations. It also missed the secret's header, a `let` that can fail, and the defaults of later steps' settings. It left the body out on purpose, though a body can choose an API too.

## Fix
[One rule](../lending.md) replaces that digest. The fingerprint, which must take every field of the program apart, covers all the way through the call and its answer. At run time every setting in the workflow's event is compared.

## Test
`an_answer_is_lent_only_if_nothing_on_the_way_through_it_has_changed` failed before, with the edits that were lent. So did `nothing_is_lent_to_a_call_whose_address_has_a_setting_that_its_event_lacks`.

## Cost
An edit that also changes the body, or a step before the call, no longer ends stuck calls. Nor does any edit, once a setting that their workflow reads has changed. An operator resolves those.
A workflow compares each of its settings once, as it starts. Speed was not measured.
