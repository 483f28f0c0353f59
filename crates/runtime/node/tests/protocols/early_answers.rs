//! Workflows that go on after their answers.

use std::collections::BTreeSet;

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::reconciling::{bar, recover_and_hold, resume};
use crate::scripts;

/// A cluster that runs scripts, and has stock.
pub fn scripted(tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = Cluster::tuned(tune);
    [cluster.edited_sets, cluster.edited, cluster.edited_units] = scripts::ROLES.each_ref().map(Some);
    cluster.edited_gateway = Some(&scripts::GATEWAY);
    (0..=GATE).for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.ask("restock u");
    cluster
}

pub fn restart(cluster: &mut Cluster) -> NodeId {
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.run_until(|it| FLOWS.iter().any(|&node| it.status(node).leader));
    cluster.wait(SECOND);
    cluster.leader(FLOWS)
}

#[test]
fn a_receiver_that_is_down_for_an_hour_delays_no_request_and_gets_every_call() {
    for hangs in [false, true] {
        // There is room in memory for a tenth of these workflows.
        let mut cluster = scripted(|tuning| (tuning.flow_bytes, tuning.max_calls) = (200_000, 20));
        (cluster.stuck, cluster.hangs) = (Some(""), hangs);
        let requests = Vec::from_iter((0..400).map(|key| format!("run k{key} 0 tCec")));
        let ask_all = |cluster: &mut Cluster| {
            for request in &requests {
                let asked_at = cluster.now;
                assert_eq!(cluster.ask(request), "early");
                assert!(cluster.now < asked_at + 50 * MILLISECOND, "{request} took {}", cluster.now - asked_at);
                cluster.wait(5 * MILLISECOND);
            }
        };
        ask_all(&mut cluster);
        for _ in 0..120 {
            cluster.wait(30 * SECOND);
            cluster.time_out_calls();
            cluster.history.clear();
        }
        let leader = restart(&mut cluster);
        assert_eq!(cluster.figure(leader, "workflows_suspended"), 400);
        cluster.ask("run other 0 e");
        ask_all(&mut cluster);

        let (tried, before) = (BTreeSet::from_iter(cluster.calls.clone()), cluster.calls.len());
        cluster.stuck = None;
        cluster.time_out_calls();
        cluster.quiesce();
        cluster.run_until(|it| it.figure(leader, "workflows_suspended") == 0);
        let delivered = BTreeSet::from_iter(cluster.calls[before..].iter().cloned());
        assert_eq!((delivered.len(), cluster.calls.len() - before), (400, 400));
        assert!(tried.is_subset(&delivered));
    }
}

#[test]
fn a_workflow_that_has_answered_leaves_memory_once_it_only_waits() {
    let mut cluster = scripted(|_| {});
    assert_eq!(cluster.ask("run k 0 ew"), "early");
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_suspended"), 1);
}

#[test]
fn a_leader_that_lacks_the_version_still_gives_the_early_answer() {
    for wait in [0, 5 * SECOND] {
        let mut cluster = scripted(|_| {});
        assert_eq!(cluster.ask("run k 0 ewm"), "early");
        cluster.wait(wait);
        cluster.edited = Some(&scripts::WITHOUT_THE_VERSION);
        restart(&mut cluster);
        assert_eq!(cluster.ask("run k 0 ewm"), "early");
    }
}

#[test]
fn a_workflow_that_has_answered_cannot_be_cancelled_and_keeps_its_answer_if_it_is_abandoned() {
    let mut cluster = scripted(|_| {});
    assert_eq!(cluster.ask("run k 0 tewC"), "early");
    let leader = cluster.leader(FLOWS);
    cluster.wait(5 * SECOND);
    let [listed] = &cluster.workflows(leader)[..] else { panic!("one workflow waits") };
    assert_eq!((&listed.effects[..], listed.may_be_cancelled), (&[LastingEffect::EarlyAnswer][..], false));
    cluster.input(leader, Input::Cancel { workflow: listed.workflow });
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("count u"), (scripts::STOCK - 1).to_string());

    cluster.end(leader, listed.workflow);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.workflows(leader).len(), 0);
    assert_eq!([cluster.ask("count u"), cluster.ask("run k 0 tewC")], [scripts::STOCK.to_string(), "early".into()]);
}

/// See [`crate::trusted_survivors`].
pub fn a_workflow_that_has_answered_and_is_barred_after_a_forced_recovery_makes_no_call() {
    for wait in [0, 5 * SECOND] {
        let mut cluster = scripted(|_| {});
        assert_eq!([cluster.ask("run k 0 ewc"), cluster.ask("run k 1 ewc")], ["early"; 2]);
        cluster.wait(wait);
        recover_and_hold(&mut cluster, &[FLOWS]);
        assert_eq!(bar(&mut cluster, 0, "k", "0"), Finding::Done);
        resume(&mut cluster);
        cluster.ask("add gok yes");
        cluster.wait(10 * SECOND);
        assert_eq!((cluster.calls.len(), cluster.ask("run k 0 ewc")), (1, "early".into()));
        let [barred] = &cluster.workflows(cluster.leader(FLOWS))[..] else { panic!("one workflow is left") };
        assert_eq!((barred.waits_for, barred.may_be_abandoned), (WaitsFor::Operator, true));
    }
}

#[test]
fn a_suspended_workflow_that_has_answered_goes_on_as_soon_as_its_data_comes() {
    let mut cluster = scripted(|_| {});
    (0..10).for_each(|key| assert_eq!(cluster.ask(&format!("run k{key} 0 ewc")), "early"));
    cluster.wait(3 * SECOND);
    for key in 0..10 {
        if key == 5 {
            restart(&mut cluster);
        }
        cluster.wait(330 * MILLISECOND);
        cluster.ask(&format!("add gok{key} yes"));
        cluster.wait(20 * MILLISECOND);
        assert_eq!(cluster.calls.len(), key + 1);
    }
}

#[test]
fn a_receiver_that_comes_back_slow_gets_few_calls_at_once_and_more_as_it_answers() {
    let mut cluster = scripted(|tuning| *tuning = Tuning { bucket_bits: 4, ..Tuning::default() });
    (cluster.stuck, cluster.hangs) = (Some(""), true);
    for key in 0..1000 {
        assert_eq!(cluster.ask(&format!("run k{key} 0 ec")), "early");
        cluster.history.clear();
    }
    cluster.wait(SECOND);
    cluster.time_out_calls();
    let rounds = [(); 3].map(|()| {
        let before = cluster.calls.len();
        cluster.answer_calls();
        cluster.wait(4 * SECOND);
        cluster.calls.len() - before
    });
    assert!(rounds[0] <= 64 && rounds[0] < rounds[1] && rounds[1] < rounds[2] && rounds[2] < 128, "{rounds:?}");
}
