# 2370. A new leader queued first calls as retries

## How it showed
The script of [bug 50](50-carts-held-before-the-provider-is-called.md) showed in three runs of three at a load of about 100, and not in one on cores of its own. From 4 to 11 of its 60 carts took no add for 26 s before the provider had heard of their checkouts.
No fault was injected. In the one run that looked, the lead had moved during the wave, as it does when a replica [lags](../lag.md).

## Cause
A wave can be several windows, since it is admitted before its first call shows any congestion. Its first attempts then queue ahead of all others.
The journal does not say which of them were sent, so a new leader took them all for retries. Those that no client awaits have an eighth of the window.

We first suspected the script's provider, which has a thread for each call. One that was never short of CPU changed nothing.

## Fix
A workflow whose first attempt is queued is never suspended. So a new leader treats the call of each workflow that has holds, and is not suspended, as possibly unsent: its next attempt is a first one.
The call is still in doubt, and still asks the clocks. So the rule changes only the order of calls. Such workflows all fitted in the last leader's memory.

## Test
`a_new_leader_makes_the_first_calls_of_a_wave_within_ten_seconds`. Before the fix, 48 of its 120 workflows had been called in that time.

## Cost
After a change of leader, a call that had failed gets one attempt with a first attempt's priority, unless its workflow had been suspended.
