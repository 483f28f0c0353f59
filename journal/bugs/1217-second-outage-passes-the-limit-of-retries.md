# 1217: a service's second outage gets more than 64 retries at a time

**Open.** It was found by independent testing of clients and connectors. [Its test](../../verify/bugs/clients/second_outage_passes_the_limit_of_retries.py) is expected to fail.

- **Other broken promise,** and small. An ordinary fault: a service is down twice under one leader.
- Promise: P309, "at most 64 retries in flight" while a service is down.
- Seen: after 3,000 calls had drained from a first outage, one leader had 167 retries open in the second. It showed in 2 of 2 runs. The control has exactly 64.
- Cause: `SlowStart::note_retry` (crates/runtime/node/src/calls/slow_start.rs:22) forgets a 1,024th of its count at each failure, and nothing while it is idle.
- Direction: begin again at 64 once the service's backlog is empty.
