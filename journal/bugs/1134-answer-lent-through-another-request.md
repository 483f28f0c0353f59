# 1134. A looser answer was lent through another request

## How it showed
Independent testing of the fix for [bug 1123](1123-new-apis-answer-declines-a-paid-call.md) found it (`calls/looser_answer_is_lent_through_another_request`). An edit loosened an answer, and moved its test into one of the two requests that made the call. An unpaid order in flight was confirmed.

## Cause
The steps after each call were compared as one set for the whole program, so the unchanged request vouched for the changed one. A version with no call left lent every answer.

## Fix
They are compared for each request, by its first name, and call by call. If a request or a call is gone, nothing shows what the answer was written for, so it is not lent.

## Test
`another_request_that_ends_alike_lends_no_answer` and `a_version_that_no_longer_makes_the_call_lends_no_answer`.

## Cost
An edit that removes a call to a service, or adds one to a request that has one, cannot also end that service's stuck calls. `upgrade` says so.
