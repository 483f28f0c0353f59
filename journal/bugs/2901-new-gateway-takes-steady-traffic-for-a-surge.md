# 2901. A new gateway takes steady traffic for a surge

A review found it by reading. No answer was wrong.

**Cause.** What is usual for a side of a shard began at zero, and was learnt only while the other side was not overloaded. So at a gateway that started during a flood of reads, a steady trickle of workflows counted as a surge, and waited in the flood's queue for as long as that lasted.

**Fix.** For a second from its first request to a shard, a gateway takes the present for what is usual.

**Test.** `steady_demand_has_not_surged_at_a_gateway_that_starts_during_an_overload`, a unit test. It was not tried on real processes.

**Cost.** A gateway that starts during a surge of both sides sheds that surge less evenly.

**A wrong guess** was to count that second from each side's own first request. A side that had been idle would then never have counted as surging.
