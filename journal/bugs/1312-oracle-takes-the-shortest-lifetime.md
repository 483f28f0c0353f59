# 1312: the simulator's oracle allowed the shortest lifetime of any version

**Found** by a review of changed tests.

**Seen.** A node that deleted data by an old, shorter lifetime would have passed.

**Cause.** Simulated nodes had no [guards](../guards.md), so the oracle could ask no more.

**Fix.** The oracle takes a version's lifetime from when that is first served until a later one is. Simulated nodes are told of each longer lifetime at that moment. How guards travel is still not simulated.

**Test.** `a_longer_lifetime_holds_through_its_rollout_and_its_rollback`. If the nodes are not told, seeds 2, 11, 14 and others break "nothing expires early".

**Wrong guess.** That the usual rollouts would show it. In 1,200 seeds none did, so the passes of such an edit now outlast four short lifetimes.
