//! Rows, and what they take along when they are handed over. The limit is 3. Every other scripted test runs with rows too.

use becalm_node::sim_hooks::{Bug, with_planted};
use becalm_node::{Input, MILLISECOND, NodeId, Request, RequestId, SECOND, Time};

use crate::cluster::{Cluster, GATE, SETS};
use crate::edited_states::ROOMY_SETS;
use crate::quorums::{ROTATIONS, lose_the_disk, separate_the_replicas};
use crate::stocked;

fn has_batches() -> bool {
    std::env::var_os("WITHOUT_BATCHES").is_none()
}

/// Gives the gateway all of these requests in one iteration.
fn send_together(cluster: &mut Cluster, targets: &[&str]) -> Vec<RequestId> {
    let (mut gateway, ids) = (cluster.swap(GATE, None).unwrap(), Vec::from_iter((1 << 32..).take(targets.len())));
    for (&id, target) in ids.iter().zip(targets) {
        let request = Request { method: "POST", target, authorization: None, body: None, ..Request::default() };
        gateway.handle(Time(cluster.now), Input::Request { id, request, waited: 0 });
    }
    cluster.swap(GATE, Some(gateway));
    cluster.flush(GATE);
    ids
}

fn ask_together(cluster: &mut Cluster, targets: &[&str]) -> Vec<String> {
    send_together(cluster, targets).into_iter().map(|id| cluster.answer(id)).collect()
}

fn rows_and_hand_overs(cluster: &Cluster) -> [u64; 2] {
    ["rows", "rows_handed_over"].map(|name| cluster.figure(GATE, name))
}

/// A cluster whose key `k` is full at every replica but `roomy`. The replicas stay apart.
fn full_but_for(roomy: NodeId) -> Cluster {
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.disconnect(&[GATE], &[roomy]);
    assert_eq!(cluster.ask_checked("add k a,b,c"), "Done");
    cluster.drain();
    cluster.cut_links.retain(|link| link.0 != GATE);
    cluster.lost.clear();
    cluster
}

/// Runs a schedule twice, and gives its results. The second time, the part that it passes to its argument has the bug.
fn without_and_with(
    bug: Bug,
    schedule: impl Fn(&dyn Fn(&mut dyn FnMut() -> String) -> String) -> String,
) -> [String; 2] {
    [schedule(&|rest| rest()), schedule(&|rest| with_planted(bug, rest))]
}

/// Without batches there is no row for a bug to be in.
#[track_caller]
fn assert_only_the_bug_says(answers: [String; 2], right: &str, wrong: &str) {
    assert_eq!(answers, [right, if has_batches() { wrong } else { right }]);
}

#[test]
fn usual_requests_share_their_packets_and_none_is_handed_over() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add warm a"), "Done");
    cluster.drain();
    let (before, keys) = (rows_and_hand_overs(&cluster), || 0..300);
    for (command, answer) in [("add", "Done"), ("read", "open a")] {
        let targets = Vec::from_iter(keys().map(|key| format!("{command} k{key} a")));
        cluster.history.clear();
        assert_eq!(ask_together(&mut cluster, &Vec::from_iter(targets.iter().map(|it| &**it))), [answer; 300]);
        cluster.drain();
        assert!(cluster.packets(&[GATE], &SETS).len() <= 2 + 3 * 3);
    }
    assert_eq!(rows_and_hand_overs(&cluster), [before[0] + if has_batches() { 600 } else { 0 }, before[1]]);
    assert_eq!(["resends", "buffered_bytes", "rpcs_in_flight"].map(|name| cluster.figure(GATE, name)), [0; 3]);
}

#[test]
fn each_unusual_row_of_a_batch_gets_its_own_answer_with_nothing_sent_again() {
    let mut cluster = stocked(1);
    let long = format!("add long {}", "x".repeat(40_000));
    for request in ["add full a,b,c", "add half a,b", "add sealed a", "add plain a", &long] {
        assert_eq!(cluster.ask(request), "Done");
    }
    assert_eq!(cluster.ask("buy sealed 1"), "sealed a");
    cluster.quiesce();
    let expected = [
        ("add new a", "Done"),
        ("add full d", "Full"),
        ("add half c", "Done"),
        ("add sealed a", "Done"),
        ("add sealed b", "Sealed"),
        ("add full a", "Done"),
        ("read plain", "open a"),
        ("read sealed", "sealed a"),
        ("read long", &long.replace("add long", "open")),
        ("read none", "open "),
    ];
    let resends = cluster.figure(GATE, "resends");
    assert_eq!(ask_together(&mut cluster, &expected.map(|it| it.0)), expected.map(|it| it.1));
    assert_eq!(["resends", "buffered_bytes"].map(|name| cluster.figure(GATE, name)), [resends, 0]);
}

#[test]
fn rows_whose_replicas_differ_are_repaired_before_they_are_shown() {
    for [lacking, killed, _] in ROTATIONS {
        let mut cluster = full_but_for(lacking);
        cluster.kill(killed);
        assert_eq!(ask_together(&mut cluster, &["read j", "read k", "read k"]), ["open ", "open abc", "open abc"]);
        assert!(cluster.figure(lacking, "merges") > 0, "the facts have been written back");
    }
}

#[test]
fn rows_go_round_a_replica_that_has_just_gone_silent_within_milliseconds() {
    for silent in SETS {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask("add k a"), "Done");
        cluster.drain();
        cluster.cut_off.insert(silent);
        let began = cluster.now;
        let answers = ask_together(&mut cluster, &["read k", "add i a", "read k", "add j a"]);
        assert_eq!(answers, ["open a", "Done", "open a", "Done"]);
        assert!(cluster.now - began <= 10 * MILLISECOND, "{} µs without node {silent}", cluster.now - began);
    }
}

#[test]
fn a_merge_that_is_told_full_is_never_sent_to_a_replica_that_was_absent() {
    for absent in SETS {
        let mut cluster = full_but_for(absent);
        cluster.input(GATE, Input::Disconnected { peer: absent });
        cluster.disconnect(&[absent], &[GATE]);
        let answers = with_planted(Bug::NoCheckForRoom, || ask_together(&mut cluster, &["add j a", "add k x"]));
        assert_eq!(answers, ["Done", "Full"]);
        cluster.cut_links.clear();
        cluster.wait(2 * SECOND);
        cluster.quiesce();
        assert_eq!(cluster.ask("read k"), "open abc");
    }
}

#[test]
fn a_merge_that_a_silent_replica_may_have_is_not_told_full() {
    for (bug, silent) in [Bug::HandOverForgetsRecipients, Bug::HandOverChecksAgain].into_iter().zip(SETS) {
        let answers = without_and_with(bug, |with_any_bug| {
            let mut cluster = full_but_for(silent);
            cluster.disconnect(&[silent], &[GATE]);
            let add = cluster.send_checked("add k x");
            let answer = with_any_bug(&mut || cluster.answer(add));
            cluster.cut_links.clear();
            cluster.quiesce();
            assert_eq!(cluster.ask("read k"), "open abcx");
            answer
        });
        assert_only_the_bug_says(answers, "504", "Full");
    }
}

#[test]
fn a_merge_that_an_ended_incarnation_may_have_is_not_told_full() {
    let answers = without_and_with(Bug::HandOverForgetsIncarnations, |with_any_bug| {
        let [roomy, others @ ..] = SETS;
        let mut cluster = full_but_for(roomy);
        cluster.disconnect(&[GATE], &others);
        cluster.disconnect(&SETS, &[GATE]);
        let add = cluster.send_checked("add k x");
        cluster.drain();
        cluster.pause(GATE, |cluster| {
            cluster.kill(roomy);
            cluster.cut_links.retain(|link| link.0 == GATE || link.1 == GATE);
            lose_the_disk(cluster, roomy);
            cluster.lost.retain(|packet| packet.0 == GATE);
            cluster.deliver_lost(GATE, others[0]);
        });
        cluster.cut_links.clear();
        with_any_bug(&mut || {
            cluster.deliver_lost(others[0], GATE);
            cluster.answer(add)
        })
    });
    assert_only_the_bug_says(answers, "504", "Full");
}

#[test]
fn a_rows_vote_does_not_outlive_the_disk_that_gave_it() {
    let answers = without_and_with(Bug::RowIgnoresHeader, |with_any_bug| {
        let [first, second, third] = SETS;
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask("add j a"), "Done");
        cluster.quiesce();
        separate_the_replicas(&mut cluster);
        cluster.disconnect(&[GATE], &[second, third]);
        let add = cluster.send_checked("add k x");
        cluster.drain();
        cluster.disconnect(&[GATE], &SETS);
        cluster.disconnect(&SETS, &[GATE]);
        cluster.pause(GATE, |cluster| {
            cluster.kill(first);
            cluster.cut_links.retain(|link| link.0 == GATE || link.1 == GATE);
            lose_the_disk(cluster, first);
            cluster.lost.retain(|packet| packet.0 == GATE);
            separate_the_replicas(cluster);
            cluster.deliver_lost(GATE, second);
        });
        with_any_bug(&mut || {
            cluster.deliver_lost(second, GATE);
            cluster.answer(add)
        })
    });
    assert_only_the_bug_says(answers, "504", "Done");
}

#[test]
fn a_late_row_is_judged_by_the_limit_that_it_was_sent_under() {
    let answers = without_and_with(Bug::RowHasNoLimit, |with_any_bug| {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask("add j a"), "Done");
        cluster.drain();
        cluster.disconnect(&SETS, &[GATE]);
        let add = cluster.send("add k z");
        cluster.drain();
        cluster.disconnect(&[GATE], &SETS);
        with_any_bug(&mut || {
            SETS.into_iter().for_each(|node| cluster.deliver_lost(node, GATE));
            String::new()
        });
        let copies = std::mem::take(&mut cluster.lost);
        cluster.cut_links.clear();
        assert_eq!([cluster.ask("add k a,b,c"), cluster.answer(add)], ["Done", "Full"]);
        cluster.edited_sets = Some(&ROOMY_SETS);
        SETS.into_iter().for_each(|node| cluster.start(node));
        cluster.quiesce();
        cluster.deliver_again(copies);
        cluster.ask("read k")
    });
    assert_only_the_bug_says(answers, "open abc", "open abcz");
}

#[test]
fn rows_in_flight_go_on_at_the_heirs_of_their_shard() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    let recut = cluster.prepare(0, 2, 1);
    cluster.disconnect(&SETS[1..], &[GATE]);
    let ids = send_together(&mut cluster, &["read k", "add i a", "add j a"]);
    cluster.drain();
    cluster.carry_out(&recut);
    assert_eq!(Vec::from_iter(ids.into_iter().map(|id| cluster.answer(id))), ["open a", "Done", "Done"]);
    assert_eq!(ask_together(&mut cluster, &["read i", "read j"]), ["open a"; 2]);
}

#[test]
fn rows_take_a_credit_each_and_the_excess_is_refused_with_nothing_sent() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 4..=4);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.drain();
    cluster.disconnect(&SETS, &[GATE]);
    let targets = Vec::from_iter((0..20).map(|key| format!("add k{key} a")));
    let targets = Vec::from_iter(targets.iter().map(|it| &**it));
    let merges = cluster.figure(SETS[0], "merges");
    let ids = with_planted(Bug::NoCheckForRoom, || send_together(&mut cluster, &targets));
    cluster.drain();
    assert_eq!(cluster.figure(SETS[0], "merges"), merges + 4);
    let answers = Vec::from_iter(ids.into_iter().map(|id| cluster.answer(id)));
    assert!(answers[..4] == ["504"; 4] && answers.contains(&"503".to_owned()), "{answers:?}");
    cluster.cut_links.clear();
    for (key, answer) in answers.iter().enumerate() {
        assert_eq!(cluster.ask(&format!("read k{key}")), if answer == "503" { "open " } else { "open a" });
    }
}

#[test]
fn rows_that_wait_for_credits_stay_rows() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 4..=4);
    assert_eq!(cluster.ask("add warm a"), "Done");
    cluster.drain();
    let (before, queued) = (rows_and_hand_overs(&cluster), cluster.figure(GATE, "queued"));
    for (command, answer) in [("add", "Done"), ("read", "open a")] {
        let targets = Vec::from_iter((0..20).map(|key| format!("{command} k{key} a")));
        assert_eq!(ask_together(&mut cluster, &Vec::from_iter(targets.iter().map(|it| &**it))), [answer; 20]);
        cluster.drain();
    }
    assert_eq!(rows_and_hand_overs(&cluster), [before[0] + if has_batches() { 40 } else { 0 }, before[1]]);
    assert_eq!(["queued", "resends", "rpcs_in_flight"].map(|name| cluster.figure(GATE, name)), [queued + 32, 0, 0]);
}

/// Has ten adds wait for the replicas, most of them in the queue. Returns how many `trouble` makes the gateway hand over.
fn handed_over_by(trouble: impl Fn(&mut Cluster, &[RequestId])) -> u64 {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 1..=1);
    assert_eq!(cluster.ask("add warm a"), "Done");
    cluster.drain();
    cluster.disconnect(&SETS, &[GATE]);
    let (before, targets) = (rows_and_hand_overs(&cluster), Vec::from_iter((0..10).map(|key| format!("add k{key} a"))));
    let ids = send_together(&mut cluster, &Vec::from_iter(targets.iter().map(|it| &**it)));
    trouble(&mut cluster, &ids);
    rows_and_hand_overs(&cluster)[1] - before[1]
}

#[test]
fn a_lost_link_hands_over_no_row() {
    assert_eq!(handed_over_by(|cluster, _| cluster.input(GATE, Input::Disconnected { peer: SETS[0] })), 0);
}

#[test]
fn queued_rows_are_not_handed_over_to_be_cancelled() {
    let hang_up = |cluster: &mut Cluster, ids: &[RequestId]| {
        ids[1..].iter().for_each(|&id| cluster.input(GATE, Input::HungUp { id }));
        assert_eq!(cluster.figure(GATE, "rpcs_in_flight"), 1);
    };
    assert_eq!(handed_over_by(hang_up), 0);
}

#[test]
fn queued_rows_are_not_handed_over_to_be_refused() {
    let refused = std::cell::Cell::new(0);
    let wait = |cluster: &mut Cluster, ids: &[RequestId]| {
        refused.set(ids.iter().filter(|&&id| cluster.answer(id) == "503").count() as u64)
    };
    let handed_over = handed_over_by(wait);
    assert!(refused.get() > 0 && handed_over + refused.get() <= 10, "{handed_over}, and {refused:?} were refused");
}

#[test]
fn a_queued_row_whose_client_hangs_up_is_never_sent() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 1..=1);
    assert_eq!(cluster.ask("add warm a"), "Done");
    cluster.drain();
    cluster.disconnect(&SETS, &[GATE]);
    let ids = send_together(&mut cluster, &["add i a", "add j a", "add k a"]);
    cluster.input(GATE, Input::HungUp { id: ids[1] });
    cluster.cut_links.clear();
    assert_eq!(Vec::from_iter(ids.into_iter().map(|id| cluster.answer(id))), ["Done", "504", "Done"]);
    cluster.quiesce();
    assert_eq!(ask_together(&mut cluster, &["read i", "read j", "read k"]), ["open a", "open ", "open a"]);
    assert_eq!(cluster.figure(GATE, "rpcs_in_flight"), 0);
}

#[test]
fn queued_rows_go_on_at_the_heirs_of_their_shard() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 1..=1);
    assert_eq!(cluster.ask("add k a"), "Done");
    let recut = cluster.prepare(0, 2, 1);
    cluster.disconnect(&SETS[1..], &[GATE]);
    let ids = send_together(&mut cluster, &["add h a", "read k", "add i a", "add j a"]);
    cluster.drain();
    cluster.carry_out(&recut);
    assert_eq!(Vec::from_iter(ids.into_iter().map(|id| cluster.answer(id))), ["Done", "open a", "Done", "Done"]);
    assert_eq!(ask_together(&mut cluster, &["read i", "read j"]), ["open a"; 2]);
}

#[test]
fn a_row_that_is_only_as_late_as_the_last_is_not_handed_over() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.drain();
    cluster.disconnect(&SETS, &[GATE]);
    let [_, handed_over] = rows_and_hand_overs(&cluster);
    // The second read's replies are further apart than a hedge waits.
    for gap in [0, 8 * MILLISECOND] {
        let read = cluster.send("read k");
        cluster.drain();
        cluster.now += 30 * MILLISECOND;
        for replica in SETS {
            cluster.deliver_lost(replica, GATE);
            cluster.now += gap;
            cluster.flush(GATE);
        }
        assert_eq!(cluster.answer_so_far(read).as_deref(), Some("open a"));
    }
    assert_eq!(rows_and_hand_overs(&cluster)[1], handed_over);
}
