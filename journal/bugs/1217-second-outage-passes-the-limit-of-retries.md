# 1217. A service's second outage met more than 64 retries at a time

## How it showed
By independent testing of clients and connectors, in `clients/second_outage_passes_the_limit_of_retries`. After 3,000 calls had drained from a first outage, one leader had 167 retries open in the second.

## Cause
`SlowStart` forgot a 1,024th of its count at each failure, and nothing while it was idle. Even a trickle of answered retries raised it without bound.

## Fix
It begins again at 64 once fewer than 32 places have been in use for 3 s, or a whole round of retries has failed.

## Test
In `protocols/shares.rs`, `a_service_that_fails_again_before_it_has_caught_up_…` had 82 in flight before. `a_services_second_outage_meets_no_more_retries_than_its_first` has the idle case.

## Cost
A service that fails for a moment while it catches up drains more slowly afterwards. One that goes down just then still has the retries that were in flight, and one more round.
