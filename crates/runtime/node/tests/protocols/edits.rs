//! A workflow finishes as it was admitted, or waits for the program that can finish it. It never takes another path.

mod missing_states;

use becalm_node::{Input, Program, SECOND, StuckCall, WaitsFor};

use crate::cluster::{Cluster, FLOWS, GATE, UNITS};
use crate::program::{GREEDY, GREEDY_GATEWAY, GREEDY_WITH_EARLIER, HASTY, LOUD_WITH_EARLIER};
use crate::stocked;

pub fn run(cluster: &mut Cluster, program: Option<&'static Program>) {
    cluster.edited = program;
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
}

fn at_its_call() -> Cluster {
    let mut cluster = stocked(5);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.stuck = None;
    cluster
}

/// The counter has the take, and its answer is lost.
fn at_its_take() -> Cluster {
    let mut cluster = stocked(5);
    cluster.cut_links.extend(UNITS.into_iter().flat_map(|from| FLOWS.map(|to| (from, to))));
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.cut_links.clear();
    cluster
}

#[test]
fn the_version_that_admitted_a_workflow_finishes_it() {
    for mut cluster in [at_its_call(), at_its_take()] {
        run(&mut cluster, Some(&GREEDY_WITH_EARLIER));
        assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["sealed ", "Units([4])"]);
        edit_the_gateway(&mut cluster);
        assert_eq!([cluster.ask("buy j 1"), cluster.ask("count u")], ["sealed ", "Units([2])"]);
    }
}

fn edit_the_gateway(cluster: &mut Cluster) {
    cluster.edited_gateway = Some(&GREEDY_GATEWAY);
    cluster.start(GATE);
}

#[test]
fn a_workflow_runs_under_the_version_that_its_gateway_named() {
    let mut cluster = stocked(5);
    run(&mut cluster, Some(&GREEDY_WITH_EARLIER));
    assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["sealed ", "Units([4])"]);
}

#[test]
fn a_leader_that_lacks_the_version_gives_only_answers_that_it_has_and_says_why() {
    let mut cluster = stocked(5);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    edit_the_gateway(&mut cluster);
    assert_eq!(["buy k 1", "buy j 1"].map(|it| cluster.ask(it)), ["sealed ", "504"]);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).lacks_version, Some(2));
    assert_eq!(cluster.ask("count u"), "Units([4])");
}

#[test]
fn a_fold_is_not_applied_by_another_version() {
    let mut cluster = stocked(0);
    run(&mut cluster, Some(&GREEDY));
    edit_the_gateway(&mut cluster);
    assert_eq!(["say k 1", "hear k"].map(|it| cluster.ask(it)), ["504", "Values([None])"]);
    assert_eq!(cluster.status(cluster.leader(UNITS)).lacks_version, Some(2));
}

#[test]
fn a_workflow_can_be_cancelled_while_its_fold_awaits_a_missing_version() {
    let mut cluster = stocked(0);
    run(&mut cluster, Some(&GREEDY));
    edit_the_gateway(&mut cluster);
    assert_eq!(cluster.ask("say k 1"), "504");
    // No replica has the version now.
    run(&mut cluster, None);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.end(leader, workflow);
    cluster.wait(30 * SECOND);
    assert!(cluster.workflows(leader).is_empty(), "the workflow is not cancelled");
}

#[test]
fn a_fold_either_counts_as_an_effect_or_never_happens_once_its_workflow_is_ended() {
    for (was_applied, wait) in [(false, 0), (false, 60 * SECOND), (true, 0), (true, 60 * SECOND)] {
        let mut cluster = stocked(0);
        let run_units = |cluster: &mut Cluster, program| {
            cluster.edited_units = program;
            UNITS.into_iter().for_each(|node| cluster.start(node));
            cluster.wait(3 * SECOND);
        };
        run(&mut cluster, Some(&GREEDY));
        edit_the_gateway(&mut cluster);
        run_units(&mut cluster, was_applied.then_some(&LOUD_WITH_EARLIER));
        cluster.ask("buy j 1");
        cluster.disconnect(&UNITS, &FLOWS);
        assert_eq!(cluster.ask("say k 1"), "504");
        run_units(&mut cluster, None);
        cluster.cut_links.clear();
        run(&mut cluster, None);
        cluster.wait(wait);
        let (leader, copies) = (cluster.leader(FLOWS), cluster.history.clone());
        let workflow = cluster.workflows(leader)[0].workflow;
        // A cancellation is refused once the fold has turned out to be an effect. The second command names that.
        for left in [usize::from(was_applied), 0] {
            cluster.end(leader, workflow);
            cluster.wait(10 * SECOND);
            assert_eq!(cluster.workflows(leader).len(), left);
        }
        run_units(&mut cluster, Some(&LOUD_WITH_EARLIER));
        cluster.deliver_again(copies.into_iter().filter(|it| FLOWS.contains(&it.0) && UNITS.contains(&it.1)).collect());
        let expected = if was_applied { ["500", r#"Values([Some("K")])"#] } else { ["409", "Values([None])"] };
        assert_eq!(["say k 1", "hear k"].map(|it| cluster.ask(it)), expected);
    }
}

#[test]
fn a_fold_is_applied_by_the_version_that_admitted_its_workflow() {
    let mut cluster = Cluster::new();
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("say k 1");
    cluster.wait(SECOND);
    cluster.edited_units = Some(&LOUD_WITH_EARLIER);
    UNITS.into_iter().for_each(|node| cluster.start(node));
    run(&mut cluster, Some(&GREEDY_WITH_EARLIER));
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("hear k"), r#"Values([Some("k")])"#);
}

#[test]
fn without_that_version_it_is_awaiting_its_version_with_its_holds_until_it_is_back() {
    for edit in [&GREEDY, &HASTY] {
        for mut cluster in [at_its_call(), at_its_take()] {
            let calls = cluster.calls.len();
            run(&mut cluster, Some(edit));
            assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["504", "Units([4])"]);
            cluster.wait(60 * SECOND);
            assert_eq!((cluster.status(cluster.leader(FLOWS)).awaiting_version.len(), cluster.calls.len()), (1, calls));

            run(&mut cluster, None);
            assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["sealed ", "Units([4])"]);
            assert_eq!(cluster.status(cluster.leader(FLOWS)).awaiting_version, []);
        }
    }
}

#[test]
fn a_workflow_awaiting_its_version_keeps_its_key_locked() {
    let mut cluster = at_its_call();
    run(&mut cluster, Some(&GREEDY));
    edit_the_gateway(&mut cluster);
    assert_eq!(cluster.ask("buy k 2"), "Busy");
}

#[test]
fn a_commit_that_has_begun_is_finished_everywhere_by_any_program() {
    let mut cluster = at_its_call();
    cluster.cut_off.extend(UNITS);
    cluster.run_until(|cluster| cluster.figure(FLOWS[0], "rpcs_in_flight") > 0);
    cluster.wait(SECOND / 2);
    run(&mut cluster, Some(&GREEDY));
    cluster.cut_off.clear();
    cluster.wait(5 * SECOND);
    assert_eq!([cluster.ask("read k"), cluster.ask("count u")], ["sealed ", "Units([4])"]);
    edit_the_gateway(&mut cluster);
    ["buy i 1", "buy j 1", "increment u more"].into_iter().for_each(|request| _ = cluster.ask(request));
    assert_eq!(cluster.ask("buy l 1"), r#"Short(["u"])"#, "the unit is sold, and not just held");
}

#[test]
fn a_workflow_that_has_answered_only_pays_its_pending_settlements() {
    let mut cluster = at_its_call();
    cluster.cut_off.extend(UNITS);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    run(&mut cluster, Some(&GREEDY));
    cluster.cut_off.clear();
    cluster.quiesce();
    assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["sealed ", "Units([4])"]);
}

#[test]
fn an_operator_cancels_a_workflow_awaiting_its_version_unless_it_has_called() {
    for (mut cluster, after) in
        [(at_its_take(), ["409", "Units([5])", "Done"]), (at_its_call(), ["504", "Units([4])", "504"])]
    {
        run(&mut cluster, Some(&GREEDY));
        let leader = cluster.leader(FLOWS);
        let awaiting_version = cluster.workflows(leader).remove(0);
        assert_eq!(
            (awaiting_version.waits_for, awaiting_version.holds, awaiting_version.version),
            (WaitsFor::Program, 2, 1)
        );
        assert_eq!(awaiting_version.may_be_cancelled, after[0] == "409");
        cluster.end(leader, awaiting_version.workflow);
        // A new leader finishes the cancellation.
        cluster.cut_off.extend(UNITS);
        cluster.wait(SECOND / 2);
        run(&mut cluster, Some(&GREEDY));
        cluster.cut_off.clear();
        cluster.wait(3 * SECOND);
        assert_eq!(["buy k 1", "count u", "add k a"].map(|request| cluster.ask(request)), after);
    }
}

#[test]
fn a_workflow_that_has_called_can_be_abandoned_while_its_version_is_missing() {
    for wait in [0, 60 * SECOND] {
        let mut cluster = at_its_call();
        run(&mut cluster, Some(&GREEDY));
        cluster.wait(wait);
        let leader = cluster.leader(FLOWS);
        let StuckCall { workflow, idempotency_key, .. } = cluster.workflows(leader).remove(0).stuck_call.unwrap();
        cluster.input(leader, Input::HaltCall { workflow, idempotency_key });
        cluster.end(leader, workflow);
        cluster.wait(10 * SECOND + wait);
        assert_eq!(cluster.ask("count u"), "Units([4])", "it was ended within its call's quiet time");
        // A new leader finishes the release.
        cluster.cut_off.extend(UNITS);
        cluster.end(leader, workflow);
        cluster.wait(SECOND / 2);
        run(&mut cluster, None);
        cluster.cut_off.clear();
        cluster.wait(30 * SECOND);
        assert_eq!(["buy k 1", "count u"].map(|it| cluster.ask(it)), ["500", "Units([5])"]);
    }
}

#[test]
fn a_workflow_whose_call_is_over_can_be_abandoned_at_once_while_its_version_is_missing() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("order k 1"), "504");
    run(&mut cluster, Some(&GREEDY));
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.end(leader, workflow);
    assert_eq!(cluster.ask("order k 1"), "500");
}
