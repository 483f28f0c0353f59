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
| `cells`: six tests of starved replicas | They gave the node its wait for a core, which it no longer measures. The file `lag.rs` replaces them, with real stalls and slow links | It has each case: giving up and getting back, all equally slow, busy peers, two that lag, a peer cut off, and the end of a surge. A replica now leaves within 3 s and not 6, and returns after 24 to 30 s |
| `cells::iterations_that_are_long_only_for_want_of_a_core_…` | It asserted the excused time, which is deleted. `long_iterations_shrink_the_grant_only_if_they_leave_no_rest` replaces it | It asserts the exact grant of the new rule, both ways |
| `cells::the_replica_on_the_callers_machine_is_spared_reads_…` | A small grant no longer diverts reads. Lag does: `lag::a_replica_that_lags_gets_every_write_and_no_read_…` | No read at all reaches it, as before. **A replica that is only busy is now read from** |
| `cells::one_of_three_leaders_holds_back_its_shards_merges_…` | It asserted that the grant of one of three leaders binds merges after a second, which is the rule that was removed | Its replacement has the same burst and limits, and shows that a majority and a lone leader still bind |
| `exports`: the test of a busy shard's export | It reports 12 long iterations and not 3, since a queue must now stand for 200 ms | The grant ends at the same 512, and the assertion is unchanged |
| `long_messages::a_long_entry_crosses_a_slow_link_once_…` | It steps by exactly 1 ms. It used to wait for the next timer, which held each of the leader's packets for up to 100 ms. That is a slow link, for which a leader now rightly gives way | The links' rate, the spans and the assertions are unchanged, and the links are now as the test describes them |
| `busy_leaders::iterate` | It tells the node that an iteration was its own work, as the server does. The leader would otherwise seem stalled | The flood, the grant and the assertions are unchanged |
| `verify/audit/cells.py`, `starved_machine` | It reads `becalm_lags`, since `becalm_core_wait_percent` is gone | The same starvation, and leaders must still leave within 30 s |
| `overload`: `requests_that_wait_do_not_keep_…`, `requests_keep_their_share_of_a_shard_that_workflows_…`, `a_surge_of_chat_…` | Their seeds now keep their targets, so they are no longer expected to fail. Bugs 91 and 92 stay open, since any change of timing moves these seeds | The same seeds and targets, which must now be kept |
| `allocations`: a checkout | Its limit rose from 277 to 278. It measured 277.7 once nodes sent echoes, which take packets | **It is weaker by one allocation** |
