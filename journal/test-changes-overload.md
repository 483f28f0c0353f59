# Changes to tests of overload and lag

Both are in `node/tests/protocols/lag.rs`, and follow from [a change of rule](admitting-workflows.md#the-rules): two replicas that lag now give their groups to the third while it has time.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `one_replica_is_not_left_with_the_groups_of_two_that_lag` | It is now `a_busy_replica_…`, and its third machine is `Busy` where it was `Well`. Its times and assertions are the same | The old rule kept the third replica from being overloaded, and still does. `a_replica_leads_the_groups_of_two_that_lag_…` checks the other case, and the way back |
| `with_a_zone_cut_off_a_gateway_is_the_witness_…` | Its third machine is `Busy` before the cut, from a second earlier | The cut must still find one group on each replica, which it asserts as before. What it asserts after the cut is the same |
