//! A forced recovery up to format 25 trusted a survivor that had kept running, so its data has workflows whose calls are still
//! made. These tests run on such a recovery. Those that also hold for today's are tests in their own modules too.

use becalm_node::sim_hooks::{Bug, with_planted};

macro_rules! with_a_trusted_survivor {
    ($($module:ident { $($test:ident)* })*) => {
        $($(
            #[test]
            fn $test() {
                with_planted(Bug::TrustSurvivor, crate::$module::$test);
            }
        )*)*
    };
}

with_a_trusted_survivor! {
    declined_after_recovery {
        a_workflow_that_errs_after_its_call_is_cancelled_first_and_then_its_key
        releases_that_wait_for_an_operator_leave_room_for_other_workflows
    }
    early_answers {
        a_workflow_that_has_answered_and_is_barred_after_a_forced_recovery_makes_no_call
    }
    forgotten_holds {
        a_seal_whose_success_was_forgotten_does_not_give_up_while_the_keys_shard_is_away
        a_workflow_that_was_only_interrupted_goes_on
    }
    forgotten_resolutions {
        a_call_can_be_resolved_while_its_keys_replicas_are_away
        a_call_is_retried_once_its_key_can_be_reached_and_its_key_is_locked_meanwhile
        a_forgotten_release_is_still_found_after_a_second_recovery_and_a_long_wait_for_the_key
        a_forgotten_release_that_arrives_late_does_not_open_a_key_that_is_being_paid_for
        a_lost_hold_does_not_stop_a_call_that_follows_its_release
        a_release_that_reached_one_replica_stops_the_call_even_if_that_is_away
    }
    founding {
        the_sole_survivor_keeps_its_answers_holds_and_calls
    }
    group_faults {
        calls_in_flight_at_a_forced_recovery_are_retried_in_a_group_that_is_handed_over
    }
    reconciling {
        a_bar_keeps_a_workflow_that_remembers_one_call_from_making_another
        a_held_shard_refuses_new_requests_and_goes_on_with_stored_answers_and_begun_calls
        a_workflow_that_may_have_paid_does_not_give_up_at_a_held_shard
        an_inherited_workflow_makes_its_call_only_once_it_is_resumed_and_not_if_its_key_is_marked
        what_a_shard_remembers_is_reported_and_left_as_it_is
    }
    rejections {
        a_gateway_does_not_reopen_a_key_on_the_word_of_a_shard_that_has_since_been_recovered
    }
    released_takes {
        a_take_that_its_counter_still_holds_is_committed_after_a_recovery
        a_take_that_was_released_in_what_was_forgotten_is_neither_committed_nor_paid_for
    }
    steps_after_a_call {
        a_call_on_another_branch_does_not_reopen_a_key_that_a_forgotten_call_has_paid_for
        a_second_call_does_not_pay_for_a_key_that_was_released_in_what_was_forgotten
        a_workflow_whose_commit_was_forgotten_knows_its_own_seal
    }
    two_ways_to_pay {
        a_call_that_an_intact_survivor_knows_of_is_retried
        a_declined_call_is_not_made_after_its_workflow_has_paid_another_way
        a_take_that_comes_out_otherwise_does_not_lead_to_a_second_way_of_paying
        a_workflow_that_was_answered_as_cancelled_never_pays
        a_call_that_only_a_deposed_leader_had_logged_does_not_lead_to_a_second_way_of_paying
        a_declined_call_is_not_made_with_several_groups_and_five_replicas_whichever_survives
    }
    uncommitted_intents {
        a_call_that_was_never_committed_does_not_lead_to_a_commit_over_later_adds
        a_call_that_was_never_committed_does_not_pay_for_a_key_that_another_has_bought
    }
}
