# Tests changed with two tiers and flow control

| Test | What changed, and why | Why it is as strict |
| --- | --- | --- |
| `tiers::by_default_a_roles_merges_outlive_…` | The default is two tiers. It is now `unless_roles_are_combined_…`, and runs for the default and for `--separate` | The same kills and the same merge in both layouts, after a restart with no option |
| `tiers::a_new_cluster_file_keeps_roles_apart_…` | Its case for separate roles gives `--separate`. A case for the default was added | Both old cases remain |
| `tiers::machines_whose_cores_are_given_…` | It is no longer expected to fail | The same assertion |
| `shape::roles_share_their_nodes_unless_an_option_names_one` | It asserted the old default. Three tests replace it | They assert the tiers' names, and not only their number |
| `launcher::mistakes_are_found_before_the_build` | The message lists `checkout+stock`, the default tier | The same check of the same message |
| `emitted::each_role_is_built_under_the_name_…` | It gives `--separate` | Its nodes would otherwise all run `all-roles`, and check no role's name |
| `verify/bugs/rig.py`, `recoveries/_fleet.py` | They give `--separate` | That is the layout that they had |
