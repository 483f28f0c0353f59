# 1096. Three ordinary faults left the map with no way forward

**Found by** independent testing of scaling: `scaling/cancel_hangs_for_ever_if_the_source_of_a_move_is_dead`, `scaling/two_machines_with_new_addresses_never_come_back` and `scaling/dead_machine_cannot_be_replaced_once_one_ledger_is_new`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A machine died while a replica was leaving it. `--cancel` never ended, and every other plan was refused. | Only the source gives a verdict, and any open move counted as a change in progress. | A new goal is accepted while only cancelled moves are open. They stay in the map until their verdict, or until the replica is placed anew. `--cancel` gives up after 10 s, and says what to do. |
| Two of three machines came back with new addresses, and the cluster stayed down. | Each asked for votes at the old addresses, its own too. | An agent calls itself where it is. If that is no quorum, it calls the others where the cluster file now has them. A gateway that listened on the old address follows too. |
| With one machine dead and another's ledger deleted, the map could never change. | Only all voters together are then a quorum, and no new machine could take the dead one's name, for the reason above. | It now can, and the refusal gives that command. Should the dead machine return, its agent claims nothing while another answers under its name. |

**A wrong guess** was that the third needs a command that strikes a voter out. That would be a new kind of quorum, with the same risk as the one that there is.

**Tests.** `the_dead_source_of_a_cancelled_move_can_be_removed_and_until_then_its_verdict_is_awaited`, `most_machines_and_then_all_come_back_with_new_addresses` and `a_dead_machine_is_replaced_under_its_own_name_while_another_has_a_new_ledger`.

**Cost.** None.

**Still open.** The cluster file gives addresses only for the machines that it lists. Adding those that joined later to it has not been tried.
