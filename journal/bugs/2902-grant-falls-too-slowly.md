# 2902. A slow replica's grant falls too slowly, and its groups lose their leaders

The simulator's test with two slow machines found it, once [admission](../one-admission-limit.md#two-slow-machines) had changed. No answer was wrong.

**Seen.** In a surge, two slow replicas of one shard said that their disks were slow, and gave up their groups. Those had no leader for 2.5 to 5 s. It could happen again when the groups came back.

**Cause.** An iteration took away at most half of the grant, so that one stall would not. A slow replica that met a surge with a whole grant needed seven iterations to come down, and took in all that had come during each.

**Fix.** An iteration with over 32 ms of CPU time is no stall, and shrinks the grant in proportion, in a tier whose steps may use eight times the grant. In other tiers that starved requests of several steps, in three seeds of `oddments` of five.

**Test.** `workflows_keep_their_rate_beside_two_slow_machines_of_one_shard` failed without it. `an_iteration_of_long_work_shrinks_the_grant_in_proportion_and_a_stall_by_half` has the rule.

**Cost.** One iteration of 64 ms of other work leaves an eighth of the grant, where it left half. It is whole again after 150 ms. That is reasoned.
