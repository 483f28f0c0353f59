# 1123. A newer version's answers ended calls that they were not written for

## How it showed
Independent testing of clients and connectors found it (`clients/new_apis_answer_declines_a_paid_call`). An edit moved a service to another API. The old one said `processing` to a call in flight, and later took the money. The new API's `declined` fitted that body.

Another edit moved the test for `succeeded` from an answer into the workflow (`clients/looser_answer_confirms_an_unpaid_order`). The old version was lent the looser answer, lacked the test, and confirmed unpaid orders, even after a rollback.

## Cause
A carried version was lent the answers of the newest version's service of the same name, wherever that was.

## Fix
Answers are lent only if the method, the address, the headers and the defaults of their settings are the same. Headers count, because one may choose an API's version. The body does not.
The settings themselves may change with an edit, so a call is also judged by its own answers alone once those differ from the ones that its event began with.

That was the first fix, and left the second case open. So an answer is also lent only if the steps and the reply after it are the same. To compare only the tests of its value would not do: a version may take any 200 and just reply "received".
To lend only `later` answers would break the manual's cure, and one of those can be loosened too. `upgrade` says which new answers cannot end a call.

## Test
`answers_for_another_method_address_or_header_end_no_call_in_flight` and `an_answer_ends_no_call_in_flight_if_the_steps_after_it_have_changed`.

## Cost
A stuck call at an old address, or of a version that goes on differently, must be resolved by an operator, or ended by a `later` answer in the old text.

**With the fix taken out,** so that every answer is lent, both tests fail.
