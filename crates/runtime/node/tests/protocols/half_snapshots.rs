//! A forced recovery from a replica that was fetching a snapshot, with a log of its own or on a blank disk. The second
//! keeps a part of the group's store, without its workflows' resident journals.

use std::collections::BTreeSet;

use becalm_node::{NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS};
use crate::stocked;
use crate::suspension::begin;

/// Runs `check` after a recovery at each point of the snapshot, which brings the founder what it has missed in `miss`.
pub fn at_each_point(miss: fn(&mut Cluster, NodeId), check: impl FnMut(Cluster, usize)) {
    at_each_point_from(false, miss, check);
}

/// Like [`at_each_point`], and then again with a founder whose disk was blank.
fn from_either_disk(miss: fn(&mut Cluster, NodeId), mut check: impl FnMut(Cluster, usize)) {
    at_each_point_from(false, miss, &mut check);
    at_each_point_from(true, miss, &mut check);
}

pub fn at_each_point_from(is_blank: bool, miss: fn(&mut Cluster, NodeId), mut check: impl FnMut(Cluster, usize)) {
    for packets in 1.. {
        let mut cluster = stocked(3);
        let leader = cluster.leader(FLOWS);
        let founder = FLOWS.into_iter().find(|&node| node != leader).unwrap();
        miss(&mut cluster, founder);
        cluster.cut_off.clear();
        if is_blank {
            cluster.restart_with(founder, Data::default());
            cluster.run_until(|cluster| !cluster.status(founder).data_missing);
        }
        cluster.history.clear();
        cluster.run_until(|cluster| cluster.packets(&FLOWS, &[founder]).len() >= packets);
        let is_whole = match is_blank {
            true => cluster.status(founder).log_ends[0].1 > 0,
            false => cluster.figure(founder, "workflows_suspended") == cluster.figure(leader, "workflows_suspended"),
        };
        if is_whole {
            return assert!(packets > 5, "the snapshot has too few chunks");
        }
        FLOWS.into_iter().filter(|&node| node != founder).for_each(|node| cluster.restart_with(node, Data::default()));
        cluster.found(founder);
        cluster.stuck = None;
        cluster.wait(30 * SECOND);
        check(cluster, packets);
    }
}

fn suspend_three_calls(cluster: &mut Cluster) {
    cluster.stuck = Some("k");
    begin(cluster, (0..3).map(|n| format!("buy k{n} 1")));
}

#[test]
fn suspended_workflows_go_on_although_their_reminders_are_of_another_moment() {
    let miss = |cluster: &mut Cluster, founder| {
        cluster.cut_off.insert(founder);
        suspend_three_calls(cluster);
    };
    from_either_disk(miss, |mut cluster, packets| {
        let left = cluster.workflows(cluster.leader(FLOWS));
        assert!(left.iter().all(|it| !it.suspended), "after {packets} packets, nobody looks at {left:?}");
    });
}

#[test]
fn a_stored_lock_does_not_outlast_its_workflow() {
    let miss = |cluster: &mut Cluster, founder| {
        suspend_three_calls(cluster);
        cluster.cut_off.insert(founder);
        cluster.stuck = None;
        begin(cluster, (0..20).map(|n| format!("pay j{n}")));
    };
    from_either_disk(miss, |mut cluster, packets| {
        let leader = cluster.leader(FLOWS);
        for call in cluster.workflows(leader).into_iter().filter_map(|it| it.stuck_call) {
            cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
        }
        cluster.wait(SECOND);
        (0..3).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 2")), "Sealed", "after {packets} packets"));
    });
}

/// Sends an order again. If that starts a workflow in place of a forgotten one, and no replica was intact, its call is
/// left to an operator, who resolves it.
fn repeat(cluster: &mut Cluster, number: usize) -> String {
    let (order, leader) = (format!("order k{number} 1"), cluster.leader(FLOWS));
    let started = cluster.figure(leader, "workflows");
    let answer = cluster.ask(&order);
    let is_readmitted = cluster.figure(leader, "workflows") > started;
    let call = cluster.workflows(leader).into_iter().filter_map(|it| it.stuck_call).max_by_key(|it| it.workflow);
    let Some(call) = call.filter(|it| is_readmitted && it.may_have_been_decided) else { return answer };
    assert_eq!(answer, "504");
    cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
    cluster.ask(&order)
}

#[test]
fn a_repeat_of_a_request_whose_workflow_was_forgotten_is_answered() {
    let suspended_meanwhile = |cluster: &mut Cluster, founder| {
        cluster.cut_off.insert(founder);
        suspend_three_orders(cluster);
    };
    let ended_meanwhile = |cluster: &mut Cluster, founder| {
        suspend_three_orders(cluster);
        cluster.cut_off.insert(founder);
        cluster.stuck = None;
        begin(cluster, (0..20).map(|n| format!("pay j{n}")));
    };
    for miss in [suspended_meanwhile, ended_meanwhile] {
        from_either_disk(miss, |mut cluster, packets| {
            let leader = cluster.leader(FLOWS);
            for call in cluster.workflows(leader).into_iter().filter_map(|it| it.stuck_call) {
                cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
            }
            (0..3).for_each(|n| assert_eq!(repeat(&mut cluster, n), "open a", "after {packets} packets"));
            assert_eq!(BTreeSet::from_iter(&cluster.calls).len(), 3, "a call was made under a new key");
        });
    }
}

/// The founder's log ends at the calls, and the snapshot has the answers. A blank disk keeps some of those, and no journal.
#[test]
fn a_request_that_was_answered_in_the_snapshot_leaves_no_workflow_that_cannot_end() {
    let miss = |cluster: &mut Cluster, founder| {
        cluster.stuck = Some("k");
        (0..3).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
        cluster.wait(SECOND);
        cluster.cut_off.insert(founder);
        cluster.stuck = None;
        begin(cluster, (0..20).map(|n| format!("pay j{n}")).chain(["ship never".into()]));
    };
    let answers = |mut cluster: Cluster, packets| {
        let leader = cluster.leader(FLOWS);
        for listed in cluster.workflows(leader) {
            listed.calls.into_iter().for_each(|key| cluster.resolve_by_hand(leader, listed.workflow, key));
            cluster.end(leader, listed.workflow);
        }
        cluster.wait(5 * SECOND);
        let left = cluster.workflows(leader);
        assert!(left.is_empty(), "after {packets} packets, no operator can end {left:?}");
        [0, 1, 2].map(|n| cluster.ask(&format!("buy k{n} 1")))
    };
    at_each_point(miss, |cluster, packets| {
        assert_eq!(answers(cluster, packets), ["sealed "; 3], "after {packets} packets")
    });
    // A request whose answer had yet to be fetched runs again, and finds its key sealed.
    let mut kept = Vec::new();
    at_each_point_from(true, miss, |cluster, packets| {
        let answers = answers(cluster, packets);
        assert!(answers.iter().all(|it| it == "sealed " || it == "Sealed"), "after {packets} packets: {answers:?}");
        kept.push(answers.iter().filter(|it| *it == "sealed ").count());
    });
    assert!(kept.is_sorted() && kept.last() > kept.first(), "{kept:?}");
}

#[test]
fn workflows_that_were_forgotten_are_not_counted_for_ever() {
    let miss = |cluster: &mut Cluster, founder| {
        suspend_three_calls(cluster);
        cluster.cut_off.insert(founder);
        cluster.stuck = None;
        begin(cluster, (0..20).map(|n| format!("pay j{n}")));
    };
    from_either_disk(miss, |mut cluster, packets| {
        let leader = cluster.leader(FLOWS);
        let (listed, counted) = (cluster.workflows(leader).len(), cluster.figure(leader, "workflows_in_flight"));
        assert_eq!(listed as u64, counted, "after {packets} packets, forgotten workflows are counted");
    });
}

fn suspend_three_orders(cluster: &mut Cluster) {
    cluster.stuck = Some("k");
    begin(cluster, (0..3).flat_map(|n| [format!("add k{n} a"), format!("order k{n} 1")]));
}
