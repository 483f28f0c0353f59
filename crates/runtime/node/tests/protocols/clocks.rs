//! Whatever the clocks do, a call is retried for about as long as the program says, and no longer.

use becalm_node::{Input, Micros, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, UNITS};
use crate::stocked;

const HOURS: Micros = 5 * 3600 * SECOND;
const RETRY_FOR: Micros = 100 * SECOND;

/// Begins a call that is never answered while the `fast` clocks are hours ahead, and disturbs it after 40 s.
fn check(fast: &[NodeId], before: impl FnOnce(&mut Cluster), disturb: impl FnOnce(&mut Cluster)) {
    let mut cluster = stocked(1);
    assert_eq!(cluster.leader(FLOWS), FLOWS[0]);
    before(&mut cluster);
    cluster.fast.extend(fast.iter().map(|&node| (node, HOURS)));
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("buy k 1");
    cluster.wait(40 * SECOND);
    disturb(&mut cluster);
    cluster.wait(150 * SECOND);
    assert_retried_in_full(&cluster, began);
}

#[track_caller]
fn assert_retried_in_full(cluster: &Cluster, began: Micros) {
    let retried = cluster.last_call - began;
    assert!((RETRY_FOR - 10 * SECOND..RETRY_FOR + 2 * SECOND).contains(&retried), "retried for {retried} µs");
    assert!(cluster.status(cluster.leader(FLOWS)).stuck_calls[0].expired);
}

#[test]
fn a_leader_whose_clock_is_fast_is_followed_by_one_whose_clock_is_right() {
    check(&[FLOWS[0]], |_| {}, |cluster| cluster.kill(FLOWS[0]));
}

#[test]
fn a_follower_whose_clock_is_steadily_fast_cuts_no_call_short() {
    let set_ahead = |cluster: &mut Cluster| {
        cluster.fast.insert(FLOWS[1], HOURS);
        cluster.wait(SECOND);
    };
    check(&[], set_ahead, |cluster| cluster.kill(FLOWS[0]));
}

#[test]
fn a_follower_whose_clock_jumps_cuts_no_call_short_while_the_leader_stays() {
    check(&[], |_| {}, |cluster| _ = cluster.fast.insert(FLOWS[1], HOURS));
}

#[test]
fn every_clock_is_set_back_at_a_restart() {
    check(
        &FLOWS,
        |_| {},
        |cluster| {
            cluster.fast.clear();
            FLOWS.into_iter().for_each(|node| cluster.start(node));
        },
    );
}

#[test]
fn a_replica_that_missed_the_start_outvotes_a_clock_that_was_set_back_during_an_outage() {
    let lose_one = |cluster: &mut Cluster| {
        cluster.kill(FLOWS[2]);
        cluster.wait(3 * SECOND);
    };
    check(&[FLOWS[0]], lose_one, |cluster| {
        FLOWS.into_iter().for_each(|node| cluster.kill(node));
        cluster.wait(30 * SECOND);
        cluster.fast.clear();
        [FLOWS[0], FLOWS[2]].into_iter().for_each(|node| cluster.start(node));
    });
}

#[test]
fn a_leader_whose_clock_jumps_ahead_cuts_no_call_short() {
    check(&[], |_| {}, |cluster| _ = cluster.fast.insert(FLOWS[0], HOURS));
}

#[test]
fn a_jump_that_is_mended_strands_no_call_even_after_every_node_restarts() {
    let jump_and_mend = |cluster: &mut Cluster| {
        cluster.fast.insert(FLOWS[0], HOURS);
        cluster.wait(5 * SECOND);
        cluster.fast.clear();
        FLOWS.into_iter().for_each(|node| cluster.start(node));
    };
    check(&[], |_| {}, jump_and_mend);
}

#[test]
fn two_clocks_that_disagree_hold_retries_back_only_until_the_third_returns() {
    let disagree = |cluster: &mut Cluster| {
        cluster.kill(FLOWS[2]);
        cluster.fast.insert(FLOWS[1], HOURS);
        cluster.wait(3 * SECOND);
        let calls = cluster.calls.len();
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.calls.len(), calls, "either clock could be the right one");
        assert!(cluster.status(FLOWS[0]).stuck_calls[0].expired, "an operator is told that retries have stopped");
        cluster.start(FLOWS[2]);
    };
    check(&[], |_| {}, disagree);
}

#[test]
fn a_replica_that_missed_the_start_is_not_misled_by_a_clock_that_was_behind() {
    let lose_one = |cluster: &mut Cluster| {
        cluster.fast.extend([(FLOWS[1], HOURS), (FLOWS[2], HOURS)]);
        cluster.wait(SECOND);
        cluster.kill(FLOWS[2]);
        cluster.wait(3 * SECOND);
    };
    check(&[], lose_one, |cluster| {
        cluster.fast.insert(FLOWS[0], HOURS);
        cluster.start(FLOWS[2]);
    });
}

/// Its machine is frozen for three times `retry for`, and its clock goes on from where it stopped.
#[test]
fn a_leader_whose_clock_stood_still_does_not_call_again() {
    for lead_in in [3, 7, 12, 20, 30, 40, 50, 60].map(|tenths| tenths * SECOND / 10) {
        let mut cluster = stocked(1);
        let old = cluster.leader(FLOWS);
        cluster.fast.extend(FLOWS.map(|node| (node, HOURS)));
        cluster.wait(2 * SECOND);
        cluster.stuck = Some("k");
        let began = cluster.now;
        cluster.send("buy k 1");
        cluster.wait(lead_in);
        let fell_asleep = cluster.now;
        cluster.pause(old, |cluster| {
            cluster.stuck = None;
            cluster.wait(5 * SECOND);
            assert_eq!(cluster.ask("buy k 1"), "sealed ", "the new leader has charged");
            (0..3).for_each(|_| cluster.wait(RETRY_FOR));
            *cluster.fast.get_mut(&old).unwrap() -= cluster.now - fell_asleep;
        });
        // Its connections to its peers take a while to come back, but the service is reachable.
        cluster.cut_off.insert(old);
        cluster.wait(SECOND / 2);
        cluster.cut_off.clear();
        cluster.wait(5 * SECOND);
        assert!(cluster.last_call - began < RETRY_FOR, "called after {} µs", cluster.last_call - began);
    }
}

#[test]
fn nor_does_it_make_its_first_attempt_when_its_own_sync_ends_after_it_wakes() {
    let (mut cluster, [old, _, away]) = (stocked(1), FLOWS);
    cluster.fast.insert(old, HOURS);
    cluster.wait(2 * SECOND);
    cluster.kill(away);
    cluster.hung_logs.entry(old).or_default();
    cluster.send("order k");
    cluster.wait(SECOND / 100);
    let fell_asleep = cluster.now;
    cluster.pause(old, |cluster| {
        cluster.start(away);
        (0..3).for_each(|_| cluster.wait(RETRY_FOR));
        *cluster.fast.get_mut(&old).unwrap() -= cluster.now - fell_asleep;
    });
    assert_eq!(cluster.calls.len(), 1, "its successor has called");
    cluster.cut_off.insert(old);
    while cluster.sync_one(old) {}
    assert_eq!(cluster.calls.len(), 1);
}

/// It keeps its lead meanwhile, because a second replica is away.
#[test]
fn a_call_that_a_leader_begins_on_waking_is_retried_for_its_full_time() {
    let (mut cluster, [leader, _, away]) = (stocked(1), FLOWS);
    cluster.fast.insert(leader, HOURS);
    cluster.wait(2 * SECOND);
    cluster.kill(away);
    cluster.stuck = Some("k");
    cluster.cut_links.extend(UNITS.map(|node| (node, leader)));
    cluster.send("buy k 1");
    cluster.wait(SECOND / 100);
    let (fell_asleep, units_taken) = (cluster.now, std::mem::take(&mut cluster.lost));
    cluster.cut_links.clear();
    cluster.pause(leader, |cluster| {
        (0..3).for_each(|_| cluster.wait(RETRY_FOR));
        *cluster.fast.get_mut(&leader).unwrap() -= cluster.now - fell_asleep;
    });
    let began = cluster.now;
    cluster.deliver_again(units_taken);
    cluster.start(away);
    cluster.wait(150 * SECOND);
    assert_retried_in_full(&cluster, began);
}

/// Lets time pass while a clock runs for only `percent` of it.
fn run_slow(cluster: &mut Cluster, node: NodeId, percent: Micros, span: Micros, each: impl Fn(&mut Cluster)) {
    let (step, end) = (SECOND / 10, cluster.now + span);
    while cluster.now < end {
        each(cluster);
        cluster.wait(step * percent / 100);
        cluster.pause(node, |cluster| cluster.now += step - step * percent / 100);
        *cluster.fast.get_mut(&node).unwrap() -= step - step * percent / 100;
    }
}

fn with_a_stuck_call() -> Cluster {
    let mut cluster = stocked(1);
    cluster.fast.insert(FLOWS[0], HOURS);
    cluster.wait(2 * SECOND);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster
}

#[test]
fn a_leader_whose_clock_runs_at_half_speed_stops_in_time() {
    let mut cluster = with_a_stuck_call();
    let began = cluster.now;
    run_slow(&mut cluster, FLOWS[0], 50, 3 * RETRY_FOR, |_| {});
    assert_eq!(cluster.leader(FLOWS), FLOWS[0]);
    let retried = cluster.last_call - began;
    assert!((RETRY_FOR - 10 * SECOND..RETRY_FOR).contains(&retried), "retried for {retried} µs");
}

/// A leader that is a front sends itself a request, and half a minute later begins a call. One follower's clock runs at
/// half speed from then on, so the leader's own must give the true age. Returns for how long the call was retried.
fn retried_beside_a_slow_clock() -> Micros {
    let (mut cluster, [leader, slow, _]) = (Cluster::with_groups(1), FLOWS);
    cluster.fast.insert(slow, HOURS);
    let own_request = cluster.send_to(leader, "pay j");
    assert_eq!(cluster.answer(own_request), "Done");
    cluster.wait(30 * SECOND);
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("order k");
    run_slow(&mut cluster, slow, 50, 3 * RETRY_FOR, |_| {});
    assert_eq!(cluster.leader(FLOWS), leader);
    cluster.last_call - began
}

#[test]
fn a_leader_that_sends_packets_to_itself_stops_in_time_beside_a_slow_clock() {
    let retried = retried_beside_a_slow_clock();
    assert!((RETRY_FOR - 10 * SECOND..RETRY_FOR).contains(&retried), "retried for {retried} µs");
}

/// Either would let a service that has forgotten the call charge again. Too few of the simulator's seeds show that.
#[cfg(feature = "sim")]
#[test]
fn it_does_not_if_it_notes_the_start_late_or_believes_the_slow_clock() {
    use becalm_node::sim_hooks::{Bug, plant};
    for bug in [Bug::CallStartNotedLate, Bug::LowestAgeBelieved] {
        plant(Some(bug));
        let retried = retried_beside_a_slow_clock();
        plant(None);
        assert!(retried > RETRY_FOR, "with {bug:?}, retried for {retried} µs");
    }
}

/// Its entries keep its followers from standing for election, although it sends next to no heartbeats.
#[test]
fn a_busy_leader_whose_clock_has_all_but_stopped_gives_way() {
    let mut cluster = with_a_stuck_call();
    run_slow(&mut cluster, FLOWS[0], 1, 10 * SECOND, |cluster| _ = cluster.send(&format!("pay j {}", cluster.now)));
    assert!(cluster.status(FLOWS[0]).clock_is_slow);
    assert_ne!(cluster.leader(FLOWS), FLOWS[0]);
}

#[test]
fn late_heartbeats_do_not_make_a_leader_think_that_its_clock_is_slow() {
    let mut cluster = stocked(1);
    cluster.history.clear();
    cluster.wait(SECOND);
    let late = cluster.history.iter().filter(|(_, to, _)| *to == FLOWS[0]).cloned().collect::<Vec<_>>();
    cluster.wait(5 * SECOND);
    late.into_iter().for_each(|(from, to, bytes)| cluster.input(to, Input::Packet { from, bytes: &bytes }));
    for _ in 0..10 {
        cluster.wait(SECOND / 10);
        assert!(cluster.status(FLOWS[0]).leader);
    }
}

#[test]
fn a_replica_that_was_away_when_a_call_began_does_not_think_it_as_old_as_its_absence() {
    let mut cluster = stocked(1);
    cluster.wait(SECOND);
    cluster.kill(FLOWS[2]);
    cluster.wait(90 * SECOND);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.start(FLOWS[2]);
    cluster.wait(SECOND);
    cluster.kill(FLOWS[1]);
    cluster.wait(40 * SECOND);
    cluster.stuck = None;
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

/// Neither running process has heard from the absent replica, so its last reading has come from heartbeats.
#[test]
fn a_reading_of_a_replica_that_is_away_outlasts_a_rolling_restart() {
    let (mut cluster, [first, second, away]) = (stocked(1), FLOWS);
    cluster.wait(SECOND);
    cluster.kill(away);
    for node in [first, second] {
        cluster.start(node);
        cluster.wait(3 * SECOND);
    }
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.kill(second);
    cluster.start(away);
    cluster.wait(5 * SECOND);
    cluster.stuck = None;
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

/// One clock is behind, and is then set right. The third replica was away when the call began, and the leader had not
/// heard from it since its own start. If the leader's clock had stood still instead, it would have seen the same.
#[test]
fn a_call_that_no_two_clocks_can_time_waits_and_is_reported() {
    let (mut cluster, [leader, behind, away]) = (stocked(1), FLOWS);
    cluster.fast.extend([(leader, HOURS), (away, HOURS)]);
    cluster.wait(SECOND);
    cluster.kill(away);
    [leader, behind].into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.fast.insert(behind, HOURS);
    cluster.start(away);
    cluster.wait(3 * SECOND);
    let (calls, stuck) = (cluster.calls.len(), cluster.status(leader).stuck_calls.remove(0));
    assert!(stuck.expired && cluster.ask("buy k 1") == "504" && cluster.calls.len() == calls);
    cluster.resolve_by_hand(leader, stuck.workflow, stuck.idempotency_key);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

/// Two clocks were once ahead, at different times, and were mended. Every clock is right from before the call begins.
#[test]
fn a_replaced_disk_does_not_make_an_old_call_young() {
    let mut cluster = stocked(3);
    for node in [FLOWS[1], FLOWS[2]] {
        cluster.fast.insert(node, HOURS);
        assert_eq!(cluster.ask(&format!("buy j{node} 1")), "sealed ");
        cluster.fast.clear();
        cluster.start(node);
        cluster.quiesce();
        cluster.wait(10 * SECOND);
    }
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("buy k 1");
    (0..3).for_each(|_| cluster.wait(RETRY_FOR));
    for node in [FLOWS[1], FLOWS[2]] {
        cluster.restart_with(node, Data::default());
        cluster.wait(40 * SECOND);
        assert!(cluster.status(node).ready);
    }
    assert_retried_in_full(&cluster, began);
}

#[test]
fn a_call_keeps_its_age_while_every_disk_is_replaced_in_turn() {
    let replace_all = |cluster: &mut Cluster| {
        for node in FLOWS {
            cluster.fast.insert(node, u64::from(node) * HOURS);
            cluster.restart_with(node, Data::default());
            cluster.wait(10 * SECOND);
        }
    };
    check(&[], |_| {}, replace_all);
}

#[test]
fn a_young_call_is_never_reported_as_expired_when_the_leaders_clock_jumps() {
    let mut cluster = with_a_stuck_call();
    cluster.wait(SECOND);
    cluster.fast.insert(FLOWS[0], 2 * HOURS);
    let end = cluster.now + 3 * SECOND;
    cluster.run_until(|cluster| {
        assert!(FLOWS.iter().flat_map(|&node| cluster.status(node).stuck_calls).all(|call| !call.expired));
        cluster.now > end
    });
}

/// The leader asks for the time, and sleeps with its clock stopped before the one answer reaches it. On waking it first
/// hears the third replica, whose clock has run on.
#[test]
fn an_answer_from_before_a_pause_corrects_no_other_clock() {
    let (mut cluster, [leader, slow_to_answer, other]) = (with_a_stuck_call(), FLOWS);
    let began = cluster.now;
    cluster.wait(10 * SECOND);
    let calls = cluster.calls.len();
    cluster.run_until(|cluster| cluster.calls.len() > calls);
    cluster.wait(SECOND * 19 / 10);
    cluster.disconnect(&[slow_to_answer, other], &[leader]);
    cluster.wait(SECOND / 5);
    cluster.lost.retain(|packet| packet.0 == slow_to_answer);
    let fell_asleep = cluster.now;
    cluster.cut_off.insert(slow_to_answer);
    cluster.pause(leader, |cluster| {
        (0..3).for_each(|_| cluster.wait(RETRY_FOR));
        *cluster.fast.get_mut(&leader).unwrap() -= cluster.now - fell_asleep;
    });
    cluster.lost.retain(|packet| packet.0 == other || packet.0 == slow_to_answer);
    [other, slow_to_answer].into_iter().for_each(|peer| cluster.deliver_lost(peer, leader));
    // That one late attempt is within the documented assumption about a pause after a peer's answer.
    let woke = cluster.now;
    cluster.cut_links.clear();
    cluster.cut_off.clear();
    cluster.wait(30 * SECOND);
    assert!(cluster.last_call <= woke, "called {} s after it began", (cluster.last_call - began) / SECOND);
}

#[test]
fn certificates_are_checked_at_the_right_time_whichever_one_clock_is_wrong() {
    let is_right = |cluster: &Cluster, node| (cluster.now + HOURS).abs_diff(cluster.shard_time(node).0) < SECOND;
    for wrong in [0, 2 * HOURS] {
        let mut cluster = Cluster::new();
        cluster.fast.extend(FLOWS.into_iter().zip([wrong, HOURS, HOURS]));
        cluster.wait(5 * SECOND);
        assert!(FLOWS.iter().all(|&node| is_right(&cluster, node)));

        // The last reading of a replica that is away does not count, and a clock that was outvoted stays so.
        cluster.kill(FLOWS[2]);
        cluster.wait(10 * SECOND);
        assert!(is_right(&cluster, FLOWS[0]));
    }
}

#[test]
fn a_clock_that_goes_back_while_a_replica_is_away_lets_no_expired_certificate_pass() {
    for was_fast_by in [0, HOURS] {
        let mut cluster = Cluster::new();
        cluster.fast.extend(FLOWS.into_iter().zip([HOURS + was_fast_by, HOURS, HOURS]));
        cluster.wait(5 * SECOND);
        cluster.kill(FLOWS[2]);
        cluster.wait(5 * SECOND);
        cluster.kill(FLOWS[1]);
        cluster.fast.insert(FLOWS[1], 0);
        cluster.start(FLOWS[1]);
        cluster.wait(10 * SECOND);
        assert!((cluster.now + HOURS).abs_diff(cluster.shard_time(FLOWS[0]).0) < SECOND);
    }
}

#[test]
fn the_later_of_two_clocks_counts_if_it_leaps_while_a_replica_is_away() {
    for leaps in [FLOWS[0], FLOWS[1]] {
        let mut cluster = Cluster::new();
        cluster.wait(5 * SECOND);
        cluster.kill(FLOWS[2]);
        cluster.wait(5 * SECOND);
        cluster.fast.insert(leaps, HOURS);
        cluster.wait(5 * SECOND);
        assert!((cluster.now + HOURS).abs_diff(cluster.shard_time(FLOWS[0]).0) < SECOND);
    }
}

#[test]
fn only_the_median_of_three_clocks_shows_that_one_is_behind() {
    let lead_of = |cluster: &Cluster, node| cluster.nodes[&node].earliest_time().0.saturating_sub(cluster.now);
    let mut cluster = Cluster::new();
    cluster.fast.extend([(FLOWS[1], HOURS), (FLOWS[2], HOURS)]);
    cluster.wait(5 * SECOND);
    assert!(lead_of(&cluster, FLOWS[0]).abs_diff(HOURS) < SECOND);
    cluster.kill(FLOWS[2]);
    cluster.wait(5 * SECOND);
    assert!(lead_of(&cluster, FLOWS[0]).abs_diff(HOURS) < 2 * SECOND, "it stays outvoted");
    cluster.fast.insert(FLOWS[0], 3 * HOURS);
    cluster.wait(5 * SECOND);
    assert!(lead_of(&cluster, FLOWS[1]).abs_diff(HOURS) < SECOND, "one peer outvotes nobody");
}

#[test]
fn a_leaders_fast_clock_fails_no_certificate_while_a_replica_is_away() {
    let mut cluster = Cluster::new();
    let leader = cluster.leader(FLOWS);
    cluster.fast.insert(leader, HOURS);
    cluster.wait(5 * SECOND);
    cluster.kill(FLOWS.into_iter().find(|&node| node != leader).unwrap());
    cluster.wait(10 * SECOND);
    let error = cluster.shard_time(cluster.leader(FLOWS)).0.abs_diff(cluster.now);
    assert!(error < SECOND, "certificates are checked by the wrong clock");
}
