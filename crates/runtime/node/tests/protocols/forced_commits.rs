//! A commit that only a deposed leader had logged, and that no call has paid for, after a forced recovery from that leader.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::program::{role, show};
use crate::reconciling::{bar, mark_sealed, recover_and_hold, resume, seen};
use crate::steps_after_a_call::running;
use crate::uncommitted_intents::{
    DEPOSED, cut_off_from_its_peers, recover_from_the_deposed_leader, with_an_uncommitted_decision,
};

static TICKETS: Program = role(1, &[(0, 1, take_and_commit)]);

/// Takes both units. The key `transfer` increments another counter before its commit, and `prompt` stores its answer with that.
fn take_and_commit(cx: Cx, event: &[u8]) -> Flow {
    let (transfers, answer_with_decision) = (event == b"transfer", event == b"prompt");
    Box::pin(async move {
        let taken = cx.perform(1, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 2)] }).await;
        if taken == Outcome::Done {
            if transfers {
                let credit = Increment { key: b"v"[..].into(), identity: Bytes::default(), amount: 2 };
                cx.perform(2, Op::Increment { table: 1, increments: vec![credit] }).await;
            }
            cx.schedule(Schedule { answer_with_decision, ..Schedule::default() });
            cx.perform(3, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        }
        show(taken)
    })
}

/// Only the deposed leader hears the outcome of the step before the commit, and logs that commit.
fn with_an_uncommitted_sale(key: &str) -> Cluster {
    let mut cluster = running(&TICKETS);
    UNITS.iter().flat_map(|&from| FLOWS.map(|to| (from, to))).for_each(|link| _ = cluster.cut_links.insert(link));
    cluster.send(&format!("buy {key} 1"));
    cluster.wait(SECOND / 2);
    if key == "transfer" {
        cluster.deliver_lost(cluster.leader(UNITS), DEPOSED);
        cluster.wait(SECOND / 2);
    }
    cut_off_from_its_peers(&mut cluster);
    cluster.deliver_lost(cluster.leader(UNITS), DEPOSED);
    cluster.kill(DEPOSED);
    cluster.leaves_held = true;
    cluster
}

fn is_left_to_an_operator(cluster: &mut Cluster) -> bool {
    let listed = cluster.workflows(cluster.leader(FLOWS));
    matches!(&listed[..], [it] if it.waits_for == WaitsFor::Operator && it.may_be_abandoned)
}

#[test]
fn a_take_that_the_real_leader_has_released_is_not_committed() {
    let mut cluster = with_an_uncommitted_sale("k");
    cluster.wait(6 * SECOND);
    cluster.cut_links.clear();
    assert_eq!(["buy k 1", "buy other 1"].map(|it| cluster.ask(it)), ["Unavailable", "Done"]);
    recover_from_the_deposed_leader(&mut cluster);
    resume(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504", "the units are sold twice");
    assert!(is_left_to_an_operator(&mut cluster));
}

#[test]
fn a_take_that_is_still_held_is_committed_once_the_shard_is_resumed_unless_its_request_is_barred() {
    for is_barred in [false, true] {
        let mut cluster = with_an_uncommitted_sale("k");
        recover_from_the_deposed_leader(&mut cluster);
        cluster.wait(60 * SECOND);
        assert_eq!(cluster.ask("buy k 1"), "504");
        if is_barred {
            assert_eq!(bar(&mut cluster, 0, "k", "1"), Finding::Done);
            cluster.wait(5 * SECOND);
            assert!(is_left_to_an_operator(&mut cluster));
        }
        resume(&mut cluster);
        assert_eq!(cluster.ask("buy k 1"), if is_barred { "504" } else { "Done" });
        assert_eq!(cluster.ask("buy other 1").starts_with("Short"), !is_barred);
    }
}

#[test]
fn a_take_that_the_real_leader_has_committed_needs_no_operator_while_its_counter_remembers_that() {
    let mut cluster = with_an_uncommitted_sale("k");
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("buy k 1"), "Done");
    recover_from_the_deposed_leader(&mut cluster);
    resume(&mut cluster);
    assert_eq!(["buy k 1", "count u"].map(|it| cluster.ask(it)), ["Done", "Units([0])"]);
}

#[test]
fn a_commit_that_follows_an_increment_needs_no_operator_although_the_real_leader_has_made_it() {
    let mut cluster = with_an_uncommitted_sale("transfer");
    cluster.cut_links.clear();
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("buy transfer 1"), "Done");
    recover_from_the_deposed_leader(&mut cluster);
    resume(&mut cluster);
    assert_eq!(
        ["buy transfer 1", "count u", "count v"].map(|it| cluster.ask(it)),
        ["Done", "Units([0])", "Units([2])"]
    );
}

#[test]
fn a_seal_is_not_committed_on_the_word_of_replicas_that_have_forgotten_the_seal_of_another() {
    let mut cluster = with_an_uncommitted_decision();
    cluster.cut_off.insert(SETS[2]);
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
    FLOWS[1..].iter().for_each(|&node| cluster.kill(node));
    recover_and_hold(&mut cluster, &[SETS]);
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504", "two requests are told that they sealed one key");
    assert_eq!(mark_sealed(&mut cluster, "k"), Finding::Done);
    resume(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504");
    assert!(is_left_to_an_operator(&mut cluster));
}

#[test]
fn a_bar_stops_a_commit_whose_answer_was_stored_with_it() {
    let mut cluster = with_an_uncommitted_sale("prompt");
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(bar(&mut cluster, 0, "prompt", "1"), Finding::Done);
    resume(&mut cluster);
    for _ in 0..2 {
        assert!(is_left_to_an_operator(&mut cluster));
        assert_eq!((bar(&mut cluster, 0, "prompt", "1"), seen(&mut cluster)), (Finding::AlreadyDone, 2));
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(10 * SECOND);
    }
}
