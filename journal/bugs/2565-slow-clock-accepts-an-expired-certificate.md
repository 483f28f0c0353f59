# 2565. A slow clock accepted an expired certificate

**Found** by an independent test, on real processes.

**Seen.** A leader whose clock was two days behind sent calls to a host whose certificate had expired the day before.

**Cause.** The shard's clocks were asked only after the leader's own had refused ([96](96-one-wrong-clock-stops-https-calls.md)).

**Fix.** The leader's own check is made no earlier than the median of three clocks. While a replica is away, it is made at the leader's time plus the lag that three last showed, and no later than the other clock.

**Test.** `no_call_is_made_with_a_certificate_that_only_an_outvoted_clock_accepts` and `only_the_median_of_three_clocks_shows_that_one_is_behind`.

**Cost.** None. A clock that falls behind while a replica is away cannot be told from a peer's that runs ahead, and is still believed.

**Wrong guess.** On paper, asking only while three clocks are reachable seemed enough. But a slow replica is most often elected just when another has gone.
