# 68. A gateway with room for four requests finishes almost none

## How it showed
In the simulator, `auction` at seed 50000432 has a gateway with 10,000 bytes for requests, and hundreds of clients that keep trying. Many had not finished 150 s after the last fault.

## Cause
Every request of a key was blamed for all that the key held. So when a newcomer joined a key and two had to go, the second was that key's oldest request, although the key no longer held more than any other.
And among keys with one request each, the few bytes that a flow gains on its way made the one that was furthest on the largest.

## Fix
A request is blamed only for itself and the older requests of its key, which is what the key will hold when its turn comes. Memory is counted in units of 2 KiB, so that ordinary requests tie, and the newest goes.

## Test
`a_gateway_that_is_short_of_memory_finishes_the_request_that_came_first` failed before the fix. `a_gateway_with_little_memory_finishes_its_requests` runs the seed.

## Cost
Reasoned: an eviction sorts the requests, where it only made a heap of them. It still frees an eighth of their memory at once.

## Review
An independent review read the change and found no flaw. It tried no new attack.
