# 1082. Data stayed on a machine that had left, and nothing said so

**Found by** independent testing of scaling: `scaling/linked_data_folder_is_reported_deleted_and_stays` and `scaling/scale_succeeds_while_a_machine_that_left_has_all_its_data`.

**How it showed.** `scale` succeeded, after which the manual says that the data has been deleted. A whole replica was still there, if its folder was a link to another volume, or its agent was killed just after the move.

**Cause.** The agent renamed and removed the folder's entry, which was only the link. And `scale` took a silent agent for one that had finished.

**Fix.** A folder is emptied where it is, which also serves a mount point. At its end, `scale` asks each machine that left while it ran, and names any that does not say that its data is gone. It does not wait, since a dead machine must be removable.

**Tests.** `a_data_folder_that_is_a_link_is_emptied_on_its_volume`, and `an_operator_can_remove_a_dead_machine_as_a_clusters_first_change`.

**Cost.** `scale` ends up to 3 s later if a machine is silent.

**Still open.** The map does not record who has confirmed. If no `scale` is watching when the change ends, a later one does not name the machine.
