# 2784. A handover holds back all of a group's calls for seconds

An independent test of the fixes found it. It came with the fix of [2561](2561-planned-handover-strands-checkouts.md). No answer was wrong.

**Seen.** Beside one slow call, a draining leader sent no other for 10 s, and about 15 of 359 quick checkouts got 504. With one call in 17 slow, a healthy leader held all back for up to 5 s, again and again. After a stall of all disks, one did so for a handover that was no longer due.

**Cause.** Every unsent call, of any service, was held back for the whole wait. A handover that was put off was tried again a second later, and the hold outlasted the loss of a successor.

**Fix.** Calls are held back only while the oldest attempt is under 3 s old, and in the last 3 s of the wait. A fit leader waits for 2 s and not 5, and a wait in vain doubles its patience. The hold ends after two ticks with no successor.

**Test.** `a_leader_that_drains_beside_a_slow_call_…` and `calls_are_not_held_back_for_a_successor_…`. The test that new calls are left to a successor now looks after 2.8 s, and not 3.

**Cost.** With a service whose calls take over 3 s, a drain under steady traffic cuts some short. While some call is always over 2 s old, a group does not return to the replica that it prefers, and **that is open.** Since [2775](2775-stutter-overloads-a-healthy-leader.md) it does return if its leader is 85% busy and that replica has time, at the price of those calls' doubt: see `a_fit_leader_that_is_short_of_time_…`. So the imbalance now lasts only where it is carried.

**On thirty machines** the wait shows with no fault. A replica whose machine's network is slow for a while is judged to lag, and its group's new calls then wait for about 2 s, once as it leaves and again as it returns. [In some runs](../where-the-time-goes.md#the-first-try) that was over 1% of a cell's checkouts.
One cure has been thought of, and not tried: the old leader keeps its attempts, and passes their responses to its successor, which awaits those before it doubts or repeats them. No call would then be held back.
