# 1423. Calls that hung kept others from being retried

## How it showed
By independent testing of the core, in `core/hanging_calls_starve_other_retries`. Beside 1,000 calls that hung, 46 of 50 good ones had no retry in 90 s.

## Cause
Each retry that hangs keeps one of 64 places for 30 s, and a good call had no better chance of the next than any other.

## Fix
A call whose last attempt took over a second leaves 32 of the places. One of which the node knows nothing, as after an election, leaves 16.
The table of last attempts also made way by its lowest id, so that when it was full it forgot nearly every newcomer at once. It now forgets one at random.

## Test
`calls_that_hang_keep_no_other_call_from_its_retry`, in `protocols/shares.rs`. Before, none of 20 good calls was retried in 10 s.

## Cost
A backlog of calls that have hung begins to drain with 32 places, and not 64. The limit grows as before.
Calls that first fail promptly and only then hang look like good ones, until each has hung once.
