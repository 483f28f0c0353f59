//! Workflows that wait leave memory, keep nobody out, and lose nothing by it.

use becalm_node::{MILLISECOND, SECOND, WaitsFor};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::edits::run;
use crate::program::HASTY;
use crate::stocked;

/// With room for about eight workflows in memory.
pub fn cramped(units: usize) -> Cluster {
    let mut cluster = stocked(units);
    cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
    cluster.start(GATE);
    run(&mut cluster, None);
    cluster
}

/// Leaves them waiting, with their clients gone.
pub fn begin(cluster: &mut Cluster, requests: impl Iterator<Item = String>) {
    for request in requests {
        cluster.send(&request);
        cluster.wait(50 * MILLISECOND);
    }
    cluster.wait(50 * SECOND);
}

pub fn suspended(cluster: &Cluster) -> u64 {
    cluster.figure(FLOWS[2], "workflows_suspended")
}

#[test]
fn what_would_wake_the_waiting_is_admitted() {
    let mut cluster = cramped(0);
    begin(&mut cluster, (0..40).map(|n| format!("ship k{n}")));
    assert_eq!(suspended(&cluster), 40);
    assert!(!cluster.status(cluster.leader(FLOWS)).full);
    (0..40).step_by(2).for_each(|n| assert_eq!(cluster.ask(&format!("pay k{n}")), "Done"));
    cluster.wait(3 * SECOND);
    assert_eq!(suspended(&cluster), 20, "they go on without being asked");
    assert_eq!([cluster.ask("ship k0"), cluster.ask("ship k1")], ["open paid", "504"]);
    (1..40).step_by(2).for_each(|n| assert_eq!(cluster.ask(&format!("pay k{n}")), "Done"));
    cluster.quiesce();
}

#[test]
fn waiting_on_a_large_key_that_does_not_change_reads_little_and_holds_up_nobody_else() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30);
    cluster.ask(&format!("add large {}", "x".repeat(1 << 20)));
    (0..100).for_each(|n| _ = cluster.send(&format!("ship large {n}")));
    cluster.wait(SECOND);
    let small = cluster.send("ship small");
    cluster.wait(SECOND);
    cluster.ask("pay small");
    assert_eq!(cluster.answer(small), "open paid");

    let reads = |cluster: &Cluster| SETS.iter().map(|&node| cluster.figure(node, "reads")).sum::<u64>();
    cluster.wait(10 * SECOND);
    for _ in ["in memory", "on their way to the suspended set", "suspended"] {
        let before = reads(&cluster);
        for _ in 0..15 {
            cluster.wait(SECOND);
            cluster.history.clear();
        }
        // Each poll is a read at two replicas.
        let megabytes_a_second = (reads(&cluster) - before) / 2 / 15;
        assert!(megabytes_a_second <= 32, "{megabytes_a_second}");
    }
    assert_eq!(suspended(&cluster), 100);
}

#[test]
fn workflows_that_weigh_much_leave_memory_at_once() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 100_000);
    cluster.ask(&format!("add large {}", "x".repeat(10_000)));
    for n in 0..10 {
        cluster.send(&format!("ship large {n}"));
        cluster.wait(SECOND / 2);
    }
    assert!(suspended(&cluster) >= 6);
    assert_eq!(cluster.ask("pay other"), "Done");
}

#[test]
fn the_wait_is_counted_from_the_last_step() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("stuck");
    cluster.cut_off.extend(UNITS);
    cluster.send("buy stuck 1");
    cluster.wait(200 * MILLISECOND);
    cluster.cut_off.clear();
    cluster.wait(29 * SECOND);
    assert_eq!(suspended(&cluster), 0);
    cluster.wait(6 * SECOND);
    assert_eq!(suspended(&cluster), 1);
}

#[test]
fn clients_that_keep_asking_do_not_stop_the_looks_at_others() {
    let mut cluster = cramped(0);
    begin(&mut cluster, (0..5).map(|n| format!("ship k{n}")));
    (0..4).for_each(|n| _ = cluster.send(&format!("ship k{n}")));
    cluster.ask("pay k4");
    cluster.wait(3 * SECOND);
    assert_eq!(suspended(&cluster), 4);
}

#[test]
fn a_client_that_asks_again_brings_its_workflow_back() {
    let mut cluster = cramped(0);
    begin(&mut cluster, ["ship k".to_owned()].into_iter());
    let ship = cluster.send("ship k");
    cluster.wait(SECOND);
    cluster.ask("pay k");
    assert_eq!((cluster.answer(ship), cluster.figure(FLOWS[0], "workflows")), ("open paid".to_owned(), 2));
}

#[test]
fn stuck_calls_keep_their_holds_through_restarts_and_each_takes_effect_once() {
    let mut cluster = cramped(50);
    cluster.stuck = Some("stuck");
    begin(&mut cluster, (0..40).map(|n| format!("buy stuck{n} 1")));
    assert_eq!((suspended(&cluster), cluster.figure(UNITS[1], "dedup_records")), (40, 0));
    [FLOWS, UNITS].concat().into_iter().for_each(|node| cluster.start(node));
    cluster.wait(15 * SECOND);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).stuck_calls.len(), 40);
    assert_eq!(["buy stuck7 2", "buy k 1", "count u"].map(|it| cluster.ask(it)), ["Busy", "sealed ", "Units([9])"]);

    cluster.stuck = None;
    cluster.quiesce();
    let history = cluster.history.clone();
    cluster.deliver_again(history);
    assert_eq!(
        ["buy stuck7 1", "buy stuck7 3", "count u"].map(|it| cluster.ask(it)),
        ["sealed ", "Sealed", "Units([9])"]
    );
    cluster.calls.sort();
    cluster.calls.dedup();
    assert_eq!((cluster.calls.len(), cluster.status(cluster.leader(FLOWS)).stuck_calls.len()), (41, 0));
    assert_eq!(cluster.ask("increment u last"), "Done");
    (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("buy j{n} 1")), "sealed ", "no unit is still held"));
}

#[test]
fn retries_that_no_client_asked_for_share_a_window() {
    let mut cluster = stocked(50);
    cluster.tune = Some(|tuning| tuning.max_calls = 160);
    cluster.start(GATE);
    run(&mut cluster, None);
    cluster.stuck = Some("stuck");
    (0..40).for_each(|n| _ = cluster.send(&format!("buy stuck{n} 1")));
    cluster.wait(15 * SECOND);

    cluster.hangs = true;
    cluster.calls.clear();
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.calls.len(), 16);
    assert_eq!(cluster.ask("buy k 1"), "sealed ", "a first attempt needs no place");

    cluster.stuck = None;
    let asked: Vec<_> = (0..40).map(|n| cluster.send(&format!("buy stuck{n} 1"))).collect();
    let answered = asked.into_iter().filter(|&request| cluster.answer(request) == "sealed ").count();
    assert_eq!(answered, 40 - 16, "nor does the retry that a client asks for");
}

#[test]
fn an_operator_lists_them_and_cancels_those_that_have_not_called() {
    let mut cluster = cramped(1);
    cluster.stuck = Some("stuck");
    begin(&mut cluster, (0..10).map(|n| format!("ship k{n}")).chain(["buy stuck 1".to_owned()]));
    cluster.send("ship new");
    cluster.wait(MILLISECOND);
    let leader = cluster.leader(FLOWS);
    let listed = cluster.workflows(leader);
    let count = |waits_for, suspended| {
        listed.iter().filter(|it| (it.waits_for, it.suspended) == (waits_for, suspended)).count()
    };
    assert_eq!([count(WaitsFor::Data, true), count(WaitsFor::Call, true), count(WaitsFor::Data, false)], [10, 1, 1]);

    listed.iter().for_each(|it| cluster.end(leader, it.workflow));
    cluster.wait(SECOND);
    assert_eq!(["ship k3", "ship new", "buy stuck 1"].map(|it| cluster.ask(it)), ["409", "409", "504"]);
    let [left] = &cluster.workflows(leader)[..] else { panic!("one is left") };
    cluster.resolve_by_hand(leader, left.workflow, cluster.calls[0].clone());
    assert_eq!(cluster.ask("buy stuck 1"), "sealed ");
}

/// A call that is pending keeps its workflow from being cancelled as any effect does. This one is over.
#[test]
fn a_workflow_that_has_called_is_not_cancelled_wherever_it_waits_afterwards() {
    let situations: [fn(&mut Cluster); 5] = [
        |_| {},
        |cluster| cluster.cut_off.extend(SETS),
        |cluster| cluster.wait(50 * SECOND),
        |cluster| run(cluster, None),
        |cluster| run(cluster, Some(&HASTY)),
    ];
    for situation in situations {
        let mut cluster = cramped(0);
        cluster.send("order k");
        cluster.wait(SECOND);
        situation(&mut cluster);
        cluster.wait(SECOND);
        let leader = cluster.leader(FLOWS);
        let waiting = cluster.workflows(leader).remove(0);
        assert!(cluster.calls.len() == 1 && waiting.waits_for != WaitsFor::Call);
        // Only one whose version is missing can be abandoned, by naming its call. None can be cancelled.
        let lacks_its_version = cluster.edited.is_some_and(|it| std::ptr::eq(it, &HASTY));
        if !lacks_its_version {
            cluster.end(leader, waiting.workflow);
            cluster.wait(SECOND);
        }
        cluster.input(leader, becalm_node::Input::Cancel { workflow: waiting.workflow });
        cluster.wait(SECOND);

        cluster.cut_off.clear();
        run(&mut cluster, None);
        assert_eq!([cluster.ask("pay k"), cluster.ask("order k")], ["Done", "open paid"]);
        assert_eq!((waiting.may_be_cancelled, waiting.may_be_abandoned), (false, lacks_its_version));
    }
}

#[test]
fn a_shard_that_is_full_of_work_says_so_and_refuses_more() {
    let mut cluster = cramped(0);
    cluster.cut_off.extend(SETS);
    (0..8).for_each(|n| _ = cluster.send(&format!("pay k{n}")));
    cluster.wait(SECOND);
    assert!(cluster.status(cluster.leader(FLOWS)).full);
    assert_eq!(cluster.ask("pay j"), "503");
    cluster.cut_off.clear();
    cluster.quiesce();
}

#[test]
fn a_workflow_whose_read_waits_for_a_shard_that_is_down_leaves_memory_too() {
    let mut cluster = cramped(0);
    cluster.ask("add k a");
    cluster.cut_off.extend(SETS);
    begin(&mut cluster, ["ship k".to_owned()].into_iter());
    assert_eq!(suspended(&cluster), 1);
    cluster.cut_off.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("ship k"), "open a");
}

#[test]
fn a_workflow_is_listed_by_its_key_and_identity_and_is_not_cancelled_in_the_middle_of_an_effect() {
    let mut cluster = stocked(1);
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&UNITS, &FLOWS);
    let buy = cluster.send("buy key 12");
    cluster.wait(SECOND);
    let [listed] = &cluster.workflows(leader)[..] else { panic!("there is one") };
    assert_eq!((&*listed.key, &*listed.identity, listed.may_be_cancelled), ("6b6579", "3132", false));
    cluster.end(leader, listed.workflow);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(buy), "sealed ");
}

#[test]
fn while_there_is_room_a_workflow_stays_in_memory_until_it_has_got_nowhere_for_30_seconds() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("buy k 1");
    cluster.wait(2 * SECOND);
    cluster.cut_links.clear();
    cluster.wait(29 * SECOND);
    assert_eq!(suspended(&cluster), 0);
    cluster.wait(31 * SECOND);
    assert_eq!(suspended(&cluster), 1);
}

#[test]
fn a_workflow_that_waits_at_a_threshold_still_sends_a_commit_that_has_not_been_heard() {
    let mut cluster = cramped(1);
    cluster.send("book k 1");
    cluster.wait(SECOND);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.ask("add k a");
    cluster.wait(60 * SECOND);
    run(&mut cluster, None);
    cluster.cut_links.clear();
    cluster.ask("add later a");
    cluster.quiesce();
    assert_eq!(cluster.ask("buy j 1"), r#"Short(["u"])"#, "the unit is sold, and not held for ever");
}

/// The follower's checkpoint has a suspended workflow. The entry that deletes it is applied in memory, and is then
/// replaced by a snapshot, so a restart does not apply it again.
#[cfg(feature = "sim")]
#[test]
fn a_key_that_was_deleted_before_a_snapshot_does_not_come_back_at_a_restart() {
    let mut cluster = cramped(0);
    let follower = FLOWS[2];
    let fill_the_log = |cluster: &mut Cluster, name: &str| {
        for n in 0..10 {
            cluster.ask(&format!("pay {name}{n}"));
            cluster.ask(&format!("ship {name}{n}"));
        }
        cluster.wait(SECOND);
    };
    begin(&mut cluster, ["ship k".to_owned()].into_iter());
    fill_the_log(&mut cluster, "a");
    assert_eq!(suspended(&cluster), 1);
    cluster.hung_stores.insert(follower);
    cluster.ask("pay k");
    cluster.run_until(|cluster| suspended(cluster) == 0);
    cluster.cut_off.insert(follower);
    fill_the_log(&mut cluster, "b");
    cluster.cut_off.clear();
    cluster.wait(3 * SECOND);

    cluster.hung_stores.clear();
    cluster.start(follower);
    cluster.quiesce();
    assert_eq!(cluster.group_digest(follower), cluster.group_digest(cluster.leader(FLOWS)));
}

#[test]
fn a_call_that_is_suspended_because_its_leaders_clock_leapt_is_soon_retried() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    // By then the client has gone, and prompts no retry.
    cluster.wait(14 * SECOND);
    let leader = cluster.leader(FLOWS);
    cluster.fast.insert(leader, 86_400 * SECOND);
    cluster.wait(3 * SECOND);
    let calls = cluster.calls.len();
    cluster.wait(5 * SECOND);
    assert!(cluster.calls.len() > calls);
}

/// Each seal that gives up owes a reopening, which a shard that is down never acknowledges.
#[test]
fn seals_that_gave_up_on_a_dead_shard_leave_room_for_other_workflows() {
    let mut cluster = cramped(1);
    assert!(cluster.ask("say first 1").starts_with("Folded"));
    cluster.cut_off.extend(SETS);
    begin(&mut cluster, (0..40).map(|n| format!("buy k{n} 1")));
    assert!(cluster.ask("say second 1").starts_with("Folded"), "a workflow that needs no set is refused");
}

/// No replica reports a key of this program that stays frozen, and each gateway that has told the answer is restarted before it
/// reaches the sets. So only the workflow can reopen the key.
#[test]
fn a_workflow_that_is_suspended_after_its_answer_keeps_that_and_reopens_its_key_under_a_new_leader() {
    let mut cluster = stocked(1);
    cluster.disconnect(&SETS, &FLOWS);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.disconnect(&FLOWS, &SETS);
    cluster.disconnect(&[GATE], &SETS);
    assert_eq!(cluster.answer(buy), "Unavailable");
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 1);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("buy k 1"), "Unavailable");
    cluster.start(GATE);
    cluster.cut_links.retain(|link| link.0 != GATE);
    assert_eq!(cluster.ask("add k a"), "504");
    cluster.cut_links.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(["add k a", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "Unavailable"]);
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_in_flight"), 0);
}

#[test]
fn a_workflow_that_is_suspended_after_its_answer_still_commits_its_take_once() {
    let mut cluster = stocked(2);
    cluster.stuck = Some("k");
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.stuck = None;
    assert_eq!(cluster.answer(buy), "sealed ");
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 1);
    // Neither an operator, nor a build that lacks its version, nor the counter's next leader changes that.
    run(&mut cluster, Some(&HASTY));
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.end(leader, workflow);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    cluster.start(cluster.leader(UNITS));
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(suspended(&cluster), 0);
    run(&mut cluster, None);
    assert_eq!(["buy k 1", "buy j 1", "count u"].map(|it| cluster.ask(it)), ["sealed ", "sealed ", "Units([0])"]);
    assert_eq!(cluster.ask("buy i 1"), r#"Short(["u"])"#, "no unit is still held");
}
