# 1563. A machine whose disk is full cannot be removed

It was found by independent testing of scaling, with `scaling/machine_with_a_full_disk_cannot_be_removed`.

## How it showed
`scale` waited for ever to remove the machine, and so did `--cancel`. Since 0.5.0 both named the disk, which was enough for the script, but the operator still had to stop the machine.

## Cause
An agent acts on no map that it has not saved. It still answered, so it never counted as dead. Reading found three more faults of the kind:

- If it was the first voter, the others left the planning to it, so nothing was planned at all, not even a spare.
- It panicked if it could not save the verdict of a move, and again at each start.
- A replica that stayed down for any other reason, such as wrong binaries, could not be moved, and so its machine could not be removed either.

## Fix
An agent reports that it could not save the map. The others then pass it over as the planner, `--cancel` does not wait for it, and once it is left out of the list it counts as dead.
It starts even if it cannot save the map that it has missed, which no test shows. It remembers a verdict that it could not save, and tries the same one again. A replica that is to leave its machine, and is down or behind for a minute, starts blank elsewhere. [Placing nodes](../placing.md) has the rule.

The cost is that a replica which takes over a minute to restart, on a machine that is being removed, catches up from its peers instead of being moved.
The full machine keeps its data, and runs its gateways, until it has room for the map or is turned off. `scale` names it.

## Tests
`a_planner_that_cannot_save_the_map_holds_up_no_cancellation_and_can_be_removed_while_it_runs` runs on real processes. The agents' simulation ends each seed by filling, killing or spoiling one machine for good.
