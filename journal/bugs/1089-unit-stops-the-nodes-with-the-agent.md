# 1089. The agent's systemd unit stopped the nodes with the agent

**Found by** independent testing of where Becalm meets other software: `outside/unit_stops_the_nodes_with_the_agent`. It sends real processes the signals that systemd's manual gives for the unit.

**How it showed.** Restarting the three agents ended all 12 nodes, and 54 of 506 adds failed.

**Cause.** The unit had no `KillMode`, so systemd ends every process of the service with its main one.

**Fix.** `KillMode=process`. A second unit, which is ordered before the agent's, drains the nodes at a shutdown. `PrivateTmp` is gone, since systemd would take that folder from nodes that outlive the service.

**Test.** `the_nodes_outlast_their_agent_and_are_stopped_after_it_at_a_shutdown` reads the units. **They have not been run under systemd.**

**Cost.** Each machine has two units to install.
