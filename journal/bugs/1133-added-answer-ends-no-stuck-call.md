# 1133. An added answer ended no stuck call if the address had a setting

## How it showed
Independent testing of the fix for [bug 1123](1123-new-apis-answer-declines-a-paid-call.md) found it (`calls/added_answer_no_longer_ends_a_stuck_call`). A call stayed stuck after the manual's cure, though `check --against` said that it would end. With a number in the address, the carried workflow panicked (`calls/number_in_an_address_strands_carried_workflows`).

## Cause
That fix compares the settings that an event began with to the node's. But a node left a gateway's settings empty in each version that it only carried, so the service always seemed to have moved. An empty `Int` or `Bool` could not even be parsed.
The fix's test read the emitted text, and never ran it.

## Fix
A carried version gets each setting that the served one has, if the value fits its type. Any other stays empty, and counts as a move.

## Test
`a_carried_version_has_each_setting_of_the_served_one_that_fits_it`.

## Cost
None is known.
