# 1312: the simulator's oracle allowed the shortest lifetime of any version

**Found** by a review of changed tests.

**Seen.** A node that deleted data by an old, shorter lifetime would have passed.

**Cause.** Simulated nodes had no [guards](../guards.md), so the oracle could ask no more.

**Fix.** The oracle takes a version's lifetime from when that is first served until a later one is. Simulated nodes are told of each longer lifetime at that moment. How guards travel is still not simulated.

**Test.** `a_longer_lifetime_holds_through_its_rollout_and_its_rollback`. If the nodes are not told, seeds 2, 11, 14 and others break "nothing expires early".

**Wrong guess.** That the usual rollouts would show it. In 1,200 seeds none did, so the passes of such an edit now outlast four short lifetimes.

**Limits and retired states.** A fact must now have fitted under a limit that had been served by the time that it was known, and a retired lattice is judged by the last version that has it.
A `full` is still judged by the first limit, which a rollback can bring back. Retired counters, ordered values and rules' targets are not judged.
