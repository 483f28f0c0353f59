# 1093. A starting agent went by the cluster file, and not by the map

**Found by** independent testing of the operator's tools: `operators/agent_refuses_a_moved_replica_once_its_ledger_is_gone` and `operators/new_machine_at_a_freed_address_takes_anothers_place`.

**How it showed.** An agent whose damaged ledger had been deleted, as it advises, refused its folder for having a replica that had been moved there.
And the agent of a new machine, at an address that another had given up, took itself for that one. The two rewrote the map 249 times in 20 s, and the healthy machine's nodes ended each second.

**Cause.** The agent chose its machine and judged its folder before it had asked for the map. It also claimed an address that nobody had called new.

**Fix.** It asks the other agents first. A folder is another machine's only if neither the file nor any map places its replica here. An address is claimed only with `--address`, and a new machine whose name is taken gets the next free one.

**Tests.** `a_move_ends_although_its_source_gets_a_new_disk_and_its_destination_then_loses_its_ledger` and `a_new_machine_can_have_the_address_that_another_has_given_up`.

**Cost.** A machine that returns to its first address needs `--address` for that too, as the manual says.
