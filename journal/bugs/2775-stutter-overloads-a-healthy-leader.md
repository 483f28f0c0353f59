# 2775. Two seconds of stutter overload a healthy leader

An independent test found it.

**Seen.** At three quarters of the peak of checkouts, one replica stuttered for 2 s. A peer then led two groups for 25 s, and 242,000 attempts were refused in 12 s. A backlog alone can bring the same verdict. A build that reaches no verdict passed.

**Cause.** `Verdict::judge` holds a verdict of lag for its shortest time, whatever becomes of the peer that took the group.

**Fix.** Work moves only to a peer that has time for it, unless the trouble lasts and the replica gets far less done. It comes back in about 3 s if a peer is short of time. A slow disk had the same mistake. [ends.md](../ends.md) has the rules, the runs and the wrong guesses.

**Test.** `a_group_comes_back_soon_from_a_peer_that_is_short_of_time_…`, `a_replica_that_works_as_hard_as_its_busy_peers_…`, `a_leader_with_a_slow_disk_gives_way_to_peers_that_are_short_of_time_only_…`, and the test of ends.
On real processes no group moved in three runs. Two passed, and the other did not carry its load even before the stutter. The stutter's own backlog can still outlast it: see [2920](2920-backlog-outlasts-its-cause.md).

**Cost.** Beside busy peers, a sick replica keeps its groups for 2.5 s, and one with only a slow link or slow syncs keeps them for good.
