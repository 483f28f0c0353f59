//! The tests that send an add as if it had been checked for room earlier, run again with the whole add that a client gets.
//!
//! Those that are not listed need something to happen between the check and the merge, or count the messages of one of the two.

use crate::cluster::SENDS_WHOLE_ADDS;

macro_rules! with_whole_adds {
    ($($module:ident { $($test:ident)* })*) => {
        $($(
            #[test]
            fn $test() {
                SENDS_WHOLE_ADDS.set(true);
                crate::$module::$test();
            }
        )*)*
    };
}

with_whole_adds! {
    basics {
        data_ahead_of_its_anchor_is_anchored_before_it_is_vouched_for
    }
    checks_for_room {
        a_check_that_trusted_the_greatest_count_would_let_facts_into_such_a_key
        a_key_that_is_full_only_when_all_replicas_facts_are_put_together_takes_no_new_fact
        a_merge_into_several_keys_is_not_told_full_for_a_fact_that_no_read_shows
    }
    edited_states {
        a_late_copy_of_a_merge_that_was_told_full_is_refused_under_a_raised_limit
    }
    exports {
        a_fact_that_a_power_cut_could_still_take_is_not_exported
        a_large_value_is_exported_with_the_facts_that_are_not_yet_in_its_bytes
        a_listing_of_an_incarnation_that_has_ended_does_not_count
        with_any_replica_down_an_export_has_what_each_of_the_others_missed
    }
    flow_control {
        a_frozen_key_is_read_at_once_and_acknowledges_what_it_holds
        a_full_key_says_so_while_a_replica_is_away
    }
    held {
        a_fact_that_a_frozen_replica_got_by_catching_up_is_neither_shown_nor_acknowledged
        a_held_key_shows_and_acknowledges_what_it_has_and_nothing_else
        a_key_is_never_open_once_anyone_was_told_that_it_is_sealed
    }
    late {
        a_replica_that_is_catching_up_takes_no_fact_that_its_last_incarnation_refused
    }
    limits {
        a_fences_late_write_back_does_not_bring_back_a_fact_that_only_a_lost_disk_had
        a_gateway_is_told_full_at_once_when_the_silent_replica_is_known_to_be_full_too
        a_gateway_is_told_full_while_a_replica_catches_up
        a_gateway_with_a_coordinator_is_told_full_while_a_replica_is_away
        a_gateway_with_a_coordinator_is_told_full_while_its_link_to_a_replica_is_cut
        a_late_read_repair_does_not_bring_back_a_fact_that_only_a_lost_disk_had
        a_read_starts_again_when_a_replica_that_it_has_read_loses_its_disk
        peers_vouch_for_a_replica_again_once_its_disk_has_been_replaced
    }
    long_terms {
        an_acknowledged_add_is_in_the_sealed_value
    }
    quorums {
        a_read_writes_back_only_when_the_replies_differ
        a_replica_that_is_fenced_while_it_catches_up_still_gets_back_what_it_had_acknowledged
        a_seal_drops_a_fact_that_only_one_replica_had_and_that_the_sealed_value_missed
        a_sealed_value_has_what_any_majority_has
        an_acknowledgement_stops_counting_when_its_replica_loses_its_disk
    }
    remounted {
        a_key_that_is_frozen_on_the_volume_gives_up_its_facts_too
        a_key_that_was_sealed_meanwhile_has_exactly_its_sealed_value
        a_restart_at_any_step_of_the_vetting_keeps_nothing_that_no_peer_has
        a_second_lost_disk_at_any_step_of_the_vetting_loses_nothing_that_the_volume_has
        nothing_follows_from_a_fact_that_is_given_up_and_the_rules_go_on
        two_volumes_that_come_back_together_do_not_vouch_for_each_other
    }
    reservations {
        a_reservation_that_was_refused_lets_no_other_merge_in
        an_add_is_told_full_although_a_replica_that_waits_for_its_reservation_cannot_hear_its_peers
    }
    rewrites {
        a_replica_that_missed_the_commit_of_a_seal_is_not_thawed
    }
    rollback {
        a_heartbeat_from_the_peer_that_knows_less_does_not_end_the_wait_for_the_other
        a_long_start_does_not_use_up_the_wait_for_a_peer_that_knows_better
        a_probation_that_ended_in_a_new_incarnation_is_not_resumed
        a_replica_asks_a_gateway_that_has_no_reason_to_speak_to_it
        a_replica_waits_as_long_for_a_peer_as_for_any_other_witness
        a_replica_waits_for_a_witness_to_which_the_way_must_first_be_found
        a_vm_image_that_includes_memory_is_exposed_too
        a_witness_that_was_cut_off_at_the_start_is_asked_again
        an_observer_keeps_its_evidence_while_the_replica_writes_past_it
        even_if_it_writes_past_what_was_seen_before_it_hears_of_that
        starts_and_pauses_that_cut_a_probation_short_do_not_wear_the_evidence_away
        the_gateway_that_was_acknowledged_is_observer_enough
        what_a_gateway_remembers_keeps_a_workflow_from_sealing_without_it
    }
    shuffled_volumes {
        no_change_of_a_minority_of_volumes_loses_an_add_or_brings_one_that_was_refused
    }
    stand_ins {
        a_disk_that_is_replaced_during_the_handing_does_not_vouch_for_what_it_missed
        a_frozen_key_does_not_acknowledge_a_fact_that_it_was_handed
    }
}
