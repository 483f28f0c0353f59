# 1083. A spare replaced a machine that was alive

**Found by** independent testing of scaling: `scaling/spare_replaces_a_gateway_machine_whose_agent_alone_is_silent` and `scaling/spare_replaces_a_machine_that_paused_for_seconds`.

**How it showed.** A machine's agent was stopped. It was replaced although its gateway served, or as soon as its replica paused for 5 s.

**Cause.** The planner timed only the agent's silence. It looked at the replicas at one moment, and at gateways never.

**Fix.** At each turn the planner asks every node of such a machine directly, and looks whether a peer hears it. Any sign of life begins the wait again.

**Test.** `a_machine_is_not_replaced_while_its_gateway_answers`.

**Cost.** A machine whose agent and replicas are dead is not replaced while its gateway runs. An operator can still remove it. While a machine is silent and there is a spare, each turn of the planner can take 1 s longer.
