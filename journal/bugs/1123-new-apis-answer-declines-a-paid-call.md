# 1123. A new API's answer declined a call to the old one

## How it showed
Independent testing of clients and connectors found it (`clients/new_apis_answer_declines_a_paid_call`). An edit moved a service to another API. The old one said `processing` to a call in flight, and later took the money. The new API's `declined` fitted that body.

## Cause
A carried version was lent the answers of the newest version's service of the same name, wherever that was.

## Fix
Answers are lent only if the method, the address, the headers and the defaults of their settings are the same. Headers count, because one may choose an API's version. The body does not.
The settings themselves may change with an edit, so a call is also judged by its own answers alone once those differ from the ones that its event began with. `upgrade` says which new answers cannot end a call.

## Test
`answers_for_another_method_address_or_header_end_no_call_in_flight`.

## Cost
A stuck call at an old address must be resolved by an operator, or ended by a `later` answer in the old text.
