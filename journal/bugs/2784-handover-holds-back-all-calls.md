# 2784. A handover holds back all of a group's calls for seconds

An independent test of the fixes found it, and **it is open.** It came with the fix of [2561](2561-planned-handover-strands-checkouts.md). No answer was wrong.

**Seen.** Beside one slow call, a draining leader sent no other for 10 s, and about 15 of 359 quick checkouts got 504. With one call in 17 slow, a healthy leader held all back for up to 5 s, again and again. After a stall of all disks, one did so for a handover that was no longer due.

**Cause.** Every unsent call, of any service, is held back for the whole wait. A handover that is put off is tried again a second later, and the hold outlasts the loss of a successor.

**Direction.** Bound the hold to a second or two, apart from the wait. Back off after a handover that is put off, and end the hold once there is no successor.

**Test.** [`drain_beside_one_slow…`](../../verify/bugs/calls/drain_beside_one_slow_call_stops_all_checkouts.py) and [`slow_calls_make_a…`](../../verify/bugs/calls/slow_calls_make_a_healthy_leader_stall_again_and_again.py) and [`calls_are_held_for…`](../../verify/bugs/calls/calls_are_held_for_a_handover_that_is_off.py) are expected to fail.
