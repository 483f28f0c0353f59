# 1081. A split or a move gave nodes ports that were taken

**Found by** independent testing of scaling: `scaling/split_gives_a_node_the_agents_port_and_its_keys_are_down_for_good` and `scaling/move_to_a_taken_port_cannot_be_undone`.

**How it showed.** With `agent_port` a little above the nodes' first port, an heir got that port on every machine. The split was committed, and a quarter of the keys gave 503 for good. Another program's port did the same, and left a moved replica down.

**Cause.** The planner knew only the ports of the map's own nodes.

**Fix.** Before any edit of the map that places a node, the planner has that machine's agent bind the node's ports. It does so again before a recut's vote, and a move's destination before it stops the source.
The map notes the ports that are taken, and the step is planned again. The agent's own port is no special case.

**Test.** `heirs_are_not_given_ports_on_which_another_program_listens`.

**Cost.** One more request to each machine before a step and before a vote. A port that was once taken is never used on that machine.

**Still open.** A program that takes a port between that last check and the node's start, or while the node is down later, keeps the node down until the port is freed.
