# 1724. One slow failure put a call behind all those that hang

## How it showed
Independent testing of the fix of [1423](1423-hanging-calls-starve-other-retries.md) found it, with `one_slow_failure_starves_a_call`. Beside 1,000 calls that hung, 45 or more of 50 good ones whose one 503 had taken 1.5 s had no retry in 120 s.

## Cause
Every attempt of over a second counted as one that had hung, and those share 32 places, which each keeps for 30 s.

## Fix
A call whose last attempt got a response within 10 s may also have the 16 places of calls of which the node knows nothing. That holds too if its client waits, and the places for such retries are taken.

## What is left
A good call whose last attempt took over a second and got no response, or took over 10 s, looks just like one that always hangs, and takes its turn among those.

## Test
`nor_do_they_keep_back_one_whose_failure_took_seconds`, in `protocols/shares.rs`. Before, none of 20 good calls was retried in 10 s.

## Cost
A service that fails slowly meets 48 retries at once, and not 32.

## Still open
`a_good_call_that_has_hung_once_…` is expected to fail: beside 500 calls that hang, 4 of 20 good ones were retried in a minute.

Independent testing of this fix found that calls which always fail after 1 to 10 s fill the 48 places in the same way. Beside 2,000 that fail after 9 s, 2 of 20 good calls were retried in a minute.
`so_is_one_that_has_failed_slowly_…` shows that, and is expected to fail.

To count a second slow failure as a hang was tried, and it was still 2 of 20: calls that have each failed once look alike, and 48 places try only 320 of those in a minute. It would also put a good call that fails slowly twice behind those that hang.
A cure needs more places for a service that is failing, which is what the limit is there to prevent.
