# 3000. A full group stops new events at the other groups of its node

The authors of [the admission limit](../one-admission-limit.md) suspected it, and an independent test showed it before any release. No answer was wrong.

**How it showed.** A node led two groups, and one had no room for journals. Gateways then answered 503 to every new event of the other, which was idle.

**Cause.** The header had one number of events for the node, the least of its groups'. In 0.7.0 it had a bit for each group.

**Fix.** The header has each group's number, or none while no group has a limit.

**Test.** `a_full_group_stops_no_event_at_another_that_its_node_leads`, which admitted none of its three events without the fix.

**Cost.** Eight bytes in each packet of a node that has a limit, and nothing otherwise.
