# 2568. One hung handshake held up all calls

**Found** by an independent test, on real processes.

**Seen.** While one handshake to a service of HTTP/2 hung, every other checkout of that leader took 30 s.

**Cause.** One connection under way was counted on for a hundred waiting calls, for as long as its own call lasted.

**Fix.** It is counted on for 3 s, and then another is made. It is not closed, since handshakes can take longer than that under load.

**Test.** `a_handshake_that_hangs_keeps_other_calls_from_a_connection_only_for_seconds`.

**Cost.** One more connection every 3 s for each hundred calls, while handshakes are that slow. A call that is alone still waits for its 30 s, in no doubt.
