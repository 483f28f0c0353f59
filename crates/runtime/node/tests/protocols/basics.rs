//! The ordinary course of each protocol, and its simplest faults.

use becalm_node::SECOND;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::{program, stocked};

#[test]
fn merges_and_reads_write_no_consensus_entry_and_duplicates_write_nothing() {
    let mut cluster = Cluster::new();
    let entries = |cluster: &Cluster| {
        [SETS, FLOWS, UNITS].concat().iter().map(|&n| cluster.figure(n, "consensus_entries")).sum::<u64>()
    };
    let before = entries(&cluster);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.quiesce();
    let logged = cluster.figure(SETS[0], "log_bytes");
    assert_eq!([cluster.ask("add k a"), cluster.ask("read k")], ["Done", "open a"]);
    cluster.quiesce();
    assert_eq!((entries(&cluster), cluster.figure(SETS[0], "log_bytes")), (before, logged));
}

#[test]
fn a_write_without_a_majority_is_unknown_at_first_then_refused_and_never_appears() {
    let mut cluster = Cluster::new();
    cluster.ask("add k a");
    cluster.cut_off.extend(&SETS[1..]);
    assert_eq!([cluster.ask_checked("add k b"), cluster.ask("add k c")], ["504", "503"]);
    cluster.cut_off.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open ab");
}

#[test]
fn a_wait_at_the_door_counts_towards_the_time_limit() {
    let mut cluster = stocked(1);
    cluster.queueing = SECOND;
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.stuck = Some("j");
    for (target, status, limit) in [("buy j 1", "504", 10 * SECOND), ("read k", "503", 2 * SECOND)] {
        let arrived = cluster.now - cluster.queueing;
        assert_eq!(cluster.ask(target), status);
        assert!(cluster.now - arrived < limit, "{target} took {} µs", cluster.now - arrived);
        cluster.cut_off.extend(SETS);
    }
}

#[test]
fn a_request_that_has_spent_all_of_its_time_at_the_door_is_refused_at_once() {
    let mut cluster = stocked(1);
    cluster.queueing = 2 * SECOND;
    let before = cluster.now;
    assert_eq!((cluster.ask("add k a"), cluster.now), ("503".into(), before));
    cluster.queueing = 0;
    assert_eq!(cluster.ask("add k b"), "Done");
    assert_eq!(cluster.ask("read k"), "open b");
}

#[test]
fn full_is_said_only_when_every_replica_is() {
    let mut cluster = Cluster::new();
    assert_eq!(
        ["a", "b", "c", "d", "a"].map(|x| cluster.ask_checked(&format!("add k {x}"))),
        ["Done", "Done", "Done", "Full", "Done"]
    );
    cluster.kill(SETS[0]);
    assert_eq!(cluster.ask_checked("add k d"), "504");
}

#[test]
fn a_merge_is_full_unless_there_is_room_for_all_that_is_new_in_it() {
    let mut cluster = Cluster::new();
    let outcomes = ["a,b,c,d", "a,b", "c,d", "a,b,c"].map(|items| cluster.ask(&format!("add k {items}")));
    assert_eq!(outcomes, ["Full", "Done", "Full", "Done"]);
}

#[test]
fn a_read_of_several_keys_is_abandoned_when_they_hold_too_much() {
    let mut cluster = Cluster::new();
    ["j", "k", "l"].iter().for_each(|key| _ = cluster.ask(&format!("add {key} {}", "x".repeat(3 << 19))));
    assert_ne!(cluster.ask("read j,k"), "RuntimeError");
    assert_eq!(cluster.ask("read j,k,l"), "RuntimeError");
}

#[test]
fn a_merge_into_several_sealed_keys_is_not_abandoned_however_much_they_hold() {
    let mut cluster = stocked(3);
    for key in ["j", "k", "l"] {
        cluster.ask(&format!("add {key} {}", "x".repeat(3 << 19)));
        assert!(cluster.ask(&format!("buy {key} 1")).starts_with("sealed"));
    }
    assert_eq!(cluster.ask("add_to_each j,k,l a"), "Sealed");
}

#[test]
fn a_merge_into_several_keys_is_done_only_if_none_is_full() {
    let mut cluster = Cluster::new();
    ["a", "b", "c"].iter().for_each(|fact| assert_eq!(cluster.ask(&format!("add k {fact}")), "Done"));
    let answers = ["k,j", "j,k", "i,j"].map(|keys| cluster.ask(&format!("add_to_each {keys} d")));
    assert_eq!(answers, ["Full", "Full", "Done"]);
}

#[test]
fn a_read_of_no_counters_gives_an_empty_list_of_units() {
    assert_eq!(Cluster::new().ask("count_none -"), "Units([])");
}

#[test]
fn anti_entropy_sends_what_differs_and_then_nothing() {
    let mut cluster = Cluster::new();
    (0..100).for_each(|n| _ = cluster.ask(&format!("add k{n} a")));
    cluster.quiesce();
    let sent = |cluster: &Cluster| SETS.iter().map(|&node| cluster.figure(node, "repair_bytes")).sum::<u64>();
    let before = sent(&cluster);
    cluster.cut_off.insert(SETS[2]);
    cluster.ask("add k7 b");
    cluster.wait(SECOND);
    cluster.cut_off.clear();
    cluster.quiesce();
    assert_eq!(cluster.status(SETS[2]).digest, cluster.status(SETS[0]).digest);
    assert!((1..400).contains(&(sent(&cluster) - before)), "the whole store is 1,300 bytes");
}

#[test]
fn anti_entropy_sends_a_key_and_not_its_bucket() {
    let mut cluster = Cluster::new();
    (0..320).for_each(|n| _ = cluster.ask(&format!("add k{n} {}", "a".repeat(100))));
    cluster.quiesce();
    let sent = |cluster: &Cluster| SETS.iter().map(|&node| cluster.figure(node, "repair_bytes")).sum::<u64>();
    let before = sent(&cluster);
    cluster.cut_off.insert(SETS[2]);
    cluster.ask("add new b");
    cluster.wait(SECOND);
    cluster.cut_off.clear();
    cluster.quiesce();
    assert_eq!(cluster.status(SETS[2]).digest, cluster.status(SETS[0]).digest);
    assert!((1..400).contains(&(sent(&cluster) - before)), "a bucket is about 2,000 bytes");
}

#[test]
fn a_seal_is_final_and_a_release_opens_the_key_again() {
    let mut cluster = Cluster::new();
    cluster.ask("add k a");
    assert_eq!(cluster.ask("buy k 1"), r#"Short(["u"])"#);
    cluster.ask("increment u 1");
    assert_eq!([cluster.ask("add k b"), cluster.ask("buy k 1")], ["Done", r#"Short(["u"])"#]);
    assert_eq!([cluster.ask("buy k 2"), cluster.ask("buy k 3")], ["sealed ab", "Sealed"]);
    assert_eq!(
        [cluster.ask("add k a"), cluster.ask("add k c"), cluster.ask("read k")],
        ["Done", "Sealed", "sealed ab"]
    );
    assert_eq!(cluster.ask("count u"), "Units([0])");
}

#[test]
fn a_workflow_does_not_answer_until_what_it_gives_back_is_back() {
    let mut cluster = stocked(1);
    cluster.cut_links.extend(UNITS.into_iter().flat_map(|from| FLOWS.map(|to| (from, to))));
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.cut_links.extend(FLOWS.into_iter().flat_map(|from| UNITS.map(|to| (from, to))));
    assert_eq!(["buy k 1", "count u", "add k a"].map(|it| cluster.ask(it)), ["504", "Units([0])", "Done"]);
    cluster.cut_links.clear();
    assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["Unavailable", "Units([1])"]);
}

#[test]
fn an_answer_waits_a_second_for_a_counter_to_hear_of_the_commit_and_no_longer() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.stuck = None;
    assert_eq!(cluster.answer(buy), "sealed ");
    assert!((SECOND..SECOND * 11 / 10).contains(&(cluster.now - cluster.last_call)));
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.figure(FLOWS[0], "workflows_in_flight"), 1, "it still owes the counter its word");
}

#[test]
fn a_new_leader_picks_up_a_call_under_the_same_key() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    let first = cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.kill(cluster.leader(FLOWS));
    cluster.kill(cluster.leader(UNITS));
    cluster.wait(3 * SECOND);
    assert_eq!([cluster.ask("buy k 2"), cluster.ask("buy j 1")], ["Busy", "Busy"]);
    cluster.stuck = None;
    assert_eq!(cluster.answer(first), "sealed ");
    assert!(cluster.calls.len() > 2 && cluster.calls.iter().all(|key| *key == cluster.calls[0]));
}

#[test]
fn retries_stop_before_the_key_is_forgotten_and_an_operator_resolves_the_call() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.wait(100 * SECOND);
    let calls = cluster.calls.len();
    cluster.wait(100 * SECOND);
    let leader = cluster.leader(FLOWS);
    let stuck = cluster.status(leader).stuck_calls.remove(0);
    assert!(stuck.expired && cluster.calls.len() == calls);
    cluster.resolve_by_hand(leader, stuck.workflow, "the key of another call".into());
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.resolve_by_hand(leader, stuck.workflow, stuck.idempotency_key);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

#[test]
fn an_edit_after_a_response_is_logged_blocks_one_workflow_and_stops_no_node() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.cut_off.extend(SETS);
    cluster.stuck = None;
    cluster.wait(3 * SECOND);
    cluster.cut_off.clear();
    for (program, answer) in [(Some(&program::GREEDY), "504"), (None, "sealed ")] {
        cluster.edited = program;
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("buy k 1"), answer);
    }
}

#[test]
fn late_duplicates_after_compaction_and_a_restart_change_nothing() {
    let mut cluster = stocked(30);
    cluster.stuck = Some("stuck");
    cluster.send("buy stuck 1");
    (0..20).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 1")), "sealed "));
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.figure(UNITS[1], "dedup_records"), 1, "only the stuck workflow keeps its deduplication record");
    assert!(cluster.figure(UNITS[1], "checkpoints") > 0);

    let (digest, history) = (cluster.status(SETS[0]).digest, cluster.history.clone());
    (0..10).for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    cluster.deliver_again(history);
    assert_eq!([cluster.ask("count u"), cluster.ask("buy k0 1")], ["Units([9])", "sealed "]);
    assert_eq!((cluster.figure(UNITS[1], "dedup_records"), cluster.status(SETS[0]).digest), (1, digest));
}

#[test]
fn an_intact_node_serves_at_once_and_an_old_disk_does_not() {
    let mut cluster = Cluster::new();
    let old = cluster.data(SETS[0]);
    cluster.kill(SETS[2]);
    cluster.ask("add k a");
    cluster.start(SETS[0]);
    assert_eq!(cluster.ask("read k"), "open a");

    cluster.kill(SETS[1]);
    cluster.restart_with(SETS[0], old);
    cluster.start(SETS[2]);
    assert_eq!(cluster.ask("read k"), "503", "these two have never seen the acknowledged add");
    cluster.start(SETS[1]);
    cluster.quiesce();
    cluster.kill(SETS[1]);
    assert_eq!(cluster.ask("read k"), "open a");
}

#[test]
fn a_peer_exposes_a_rollback_of_data_and_anchor_together() {
    let mut cluster = Cluster::new();
    let (old, anchor) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]]);
    cluster.ask("add k a");
    cluster.wait(SECOND);
    cluster.anchors.insert(SETS[0], anchor);
    cluster.restart_with(SETS[0], old);
    cluster.quiesce();
    assert!(cluster.anchors[&SETS[0]].incarnation > anchor.incarnation);
}

#[test]
fn every_disk_can_be_lost_in_turn() {
    let mut cluster = stocked(20);
    cluster.ask("add k a");
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    for node in [SETS, FLOWS, UNITS].concat() {
        cluster.anchors.remove(&node);
        cluster.restart_with(node, Data::default());
        cluster.quiesce();
    }
    assert_eq!(
        [cluster.ask("read k"), cluster.ask("buy k 1"), cluster.ask("count u")],
        ["sealed a", "sealed a", "Units([19])"]
    );
    assert_eq!(cluster.calls.len(), 1);
}

#[test]
pub fn data_ahead_of_its_anchor_is_anchored_before_it_is_vouched_for() {
    let mut cluster = Cluster::new();
    let stale = cluster.anchors[&SETS[0]];
    cluster.ask_checked("add k a");
    cluster.quiesce();
    let reached = cluster.anchors.insert(SETS[0], stale).unwrap();
    cluster.start(SETS[0]);
    cluster.kill(SETS[1]);
    assert_eq!(cluster.ask_checked("add k a"), "Done");
    assert!(cluster.anchors[&SETS[0]] >= reached);
}

#[test]
fn a_gateway_that_reaches_only_followers_is_served_through_them() {
    let mut cluster = stocked(1);
    cluster.cut_from_gateway.extend([cluster.leader(FLOWS), cluster.leader(UNITS)]);
    assert_eq!(
        [cluster.ask("increment u 2"), cluster.ask("buy k 1"), cluster.ask("count u")],
        ["Done", "sealed ", "Units([1])"]
    );
}

#[test]
fn a_lone_coordinator_that_answers_for_a_sealed_key_is_not_taken_for_a_majority() {
    let mut cluster = stocked(1);
    cluster.ask("buy k 1");
    cluster.coordinators = true;
    cluster.start(GATE);
    cluster.quiesce();
    cluster.cut_off.extend(&SETS[1..]);
    for _ in 0..20 {
        assert_eq!(cluster.ask("read k"), "503", "one replica cannot say that the key is sealed");
        cluster.wait(SECOND / 10);
    }
    assert_eq!(cluster.ask("add j a"), "503");
}

#[test]
fn requests_that_wait_for_roles_that_are_down_leave_room_for_others() {
    let mut cluster = Cluster::new();
    cluster.cut_off.extend([FLOWS, UNITS].concat());
    (0..50).for_each(|n| _ = [cluster.send(&format!("buy k{n} 1")), cluster.send("count u")]);
    assert_eq!(cluster.ask("add k a"), "Done");
}

#[test]
fn a_burst_of_large_outcomes_does_not_make_one_huge_entry() {
    let (mut cluster, fact) = (Cluster::new(), "x".repeat(10_000));
    (0..8).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} {fact}")), "Done"));
    let buys: Vec<_> = (0..8).map(|n| cluster.send(&format!("buy k{n} 1"))).collect();
    buys.into_iter().for_each(|buy| assert!(cluster.answer(buy).starts_with("Short")));
    let within = cluster.history.iter().filter(|(from, to, _)| FLOWS.contains(from) && FLOWS.contains(to));
    let longest = within.map(|(.., packet)| packet.len()).max().unwrap();
    assert!(longest < 3 * fact.len(), "{longest} bytes");
}

#[test]
fn a_shard_whose_replicas_have_all_lost_their_data_does_not_serve_as_if_new() {
    let mut cluster = stocked(1);
    cluster.ask("add k a");
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    let lost = [SETS, FLOWS].concat();
    lost.iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.wait(5 * SECOND);
    lost.iter().for_each(|&node| cluster.start(node));
    cluster.wait(30 * SECOND);
    assert_eq!([cluster.ask("read k"), cluster.ask("buy k 1")], ["503", "503"]);
    assert_eq!(cluster.calls.len(), 1);
}

#[test]
fn a_leader_that_was_replaced_in_its_sleep_answers_no_read() {
    let mut cluster = Cluster::new();
    let old = cluster.leader(UNITS);
    cluster.pause(old, |cluster| {
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("increment u a"), "Done");
    });
    cluster.cut_off.extend(UNITS.into_iter().filter(|&node| node != old));
    cluster.start(GATE);
    assert!(cluster.status(old).leader);
    assert_eq!(cluster.ask("count u"), "503");
    cluster.cut_off.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("count u"), "Units([1])");
}
