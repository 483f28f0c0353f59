# Sure time from all of a shard's clocks

**Problem.** Each step was the lesser of the replica's own advance and one peer's. So one slow clock made the count slow, and each late packet lost time for good: 0.1% to 0.6%, which is minutes in a day's wait.

**Invariant.** With one clock wrong in any way, the count gains at most the true time and 3.5 s over any span. While all three are heard, it loses nothing that adds up.

**Mechanism.** Each clock has a tally, and the count is the second highest. A reading adds its clock's advance, up to 0.5 s. A peer's tally stays between the count at its echo and 3 s more. No tally keeps a lead of over 0.5 s.

**Why it holds.** A right clock's tally is never above the true time, and one of the two highest is right. Readings from before a moment have echoes from before it, so they bring a tally to at most the count then and 3 s. The first later reading adds 0.5 s.

| Rejected | Why |
| --- | --- |
| For each step, the greater of the own advance and another peer's | The sum of such maxima counts jitter twice, so a fast clock would make the count fast |
| A slow leader hands over | A slow follower stretches the count too, and each handover loses 3.5 s |

**Cases tried.** A fast own clock with a backlog from one peer or both; old packets that come again; every clock leaps; a stopped own clock (the count stands after 3 s); a peer restarts; one peer is dead and one of the other two clocks is slow (the count is slow, and no two clocks can tell).
