# 2775. Two seconds of stutter overload a healthy leader

An independent test found it, and **it is open.**

**Seen.** At three quarters of the peak of checkouts, one replica stuttered for 2 s. A peer then led two groups for 25 s, and 242,000 attempts were refused in 12 s. A backlog alone can bring the same verdict. A build that reaches no verdict passed.

**Cause.** `Verdict::judge` holds a verdict of lag for its shortest time, whatever becomes of the peer that took the group.

**Direction.** Give a group back as soon as its leader is short of time, and the spared replica is no longer behind.

**Test.** [`two_seconds_of_stutter…`](../../verify/bugs/limits/two_seconds_of_stutter_overload_a_healthy_leader.py) is expected to fail. It needs ten idle cores, and was last run on 0.6.0.
