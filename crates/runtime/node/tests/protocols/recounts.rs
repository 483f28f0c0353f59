//! A recount takes away only what was sold, and a counter that it could not lower is reported until it has been.
//! No workflow from before the recovery undoes it, or puts a unit on sale that no recount would take back.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::program::{role, ship, show};
use crate::reconciling::{add_forgotten, bar, increments, lower, recover_and_hold, resume, seen};
use crate::steps_after_a_call::running;
use crate::stocked;

/// What a new leader reports.
fn refused_counts(cluster: &mut Cluster) -> u64 {
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    cluster.status(cluster.leader(UNITS)).refused_counts
}

#[test]
fn units_that_are_added_between_a_count_and_its_line_are_kept() {
    let mut cluster = stocked(3);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!((seen(&mut cluster), cluster.ask("increment u late")), (3, "Done".into()));
    for _ in 0..2 {
        assert_eq!(lower(&mut cluster, 3, 2), Finding::Changed { units: 4 });
        assert_eq!((refused_counts(&mut cluster), seen(&mut cluster)), (1, 4));
    }
    assert_eq!(lower(&mut cluster, 4, 3), Finding::Lowered { from: 4 });
    assert_eq!(cluster.ask("increment u later"), "Done");
    assert_eq!(lower(&mut cluster, 4, 3), Finding::NotLowered { units: 4 });
    assert_eq!(refused_counts(&mut cluster), 0);
}

#[test]
fn an_older_count_takes_away_no_restock_although_that_has_made_its_units_true_again() {
    let mut cluster = stocked(3);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!((seen(&mut cluster), cluster.ask("increment u a")), (3, "Done".into()));
    assert_eq!((seen(&mut cluster), lower(&mut cluster, 4, 2)), (4, Finding::Lowered { from: 4 }));
    assert_eq!(cluster.ask("increment u b"), "Done");
    assert_eq!(lower(&mut cluster, 3, 1), Finding::Changed { units: 3 });
    assert_eq!((seen(&mut cluster), lower(&mut cluster, 3, 1)), (3, Finding::Lowered { from: 3 }));
}

#[test]
fn a_counter_lists_an_increment_whose_sender_had_no_answer() {
    let mut cluster = stocked(0);
    assert_eq!(cluster.ask("increment u heard"), "Done");
    cluster.send("increment u unheard");
    cluster.wait(SECOND);
    assert_eq!(increments(&mut cluster, false), ["heard", "unheard"]);
    assert_eq!(increments(&mut cluster, true), [""; 0]);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!(increments(&mut cluster, true), ["heard", "unheard"]);
}

#[test]
fn a_forgotten_increment_is_added_once_and_only_to_a_held_counter() {
    let mut cluster = stocked(3);
    assert_eq!(add_forgotten(&mut cluster, "late", false), Finding::NotHeld { units: 3 });
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!((add_forgotten(&mut cluster, "late", true), seen(&mut cluster)), (Finding::Forgotten, 3));
    assert_eq!(add_forgotten(&mut cluster, "late", false), Finding::Added { units: 1 });
    assert_eq!((add_forgotten(&mut cluster, "late", false), seen(&mut cluster)), (Finding::AlreadyDone, 4));
}

#[test]
fn a_forgotten_increment_adds_no_unit_to_a_counter_that_has_been_lowered() {
    let mut cluster = stocked(3);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!((lower(&mut cluster, 3, 2), seen(&mut cluster)), (Finding::Lowered { from: 3 }, 2));
    assert_eq!(add_forgotten(&mut cluster, "late", false), Finding::Added { units: 0 });
    assert_eq!((cluster.ask("increment u late"), seen(&mut cluster)), ("Done".into(), 2));
}

#[test]
fn a_line_that_found_too_few_units_is_refused_once_more_have_been_added() {
    let mut cluster = stocked(1);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!(lower(&mut cluster, 1, 2), Finding::NotLowered { units: 1 });
    assert_eq!(["increment u a", "increment u b"].map(|it| cluster.ask(it)), ["Done"; 2]);
    assert_eq!(lower(&mut cluster, 1, 2), Finding::Changed { units: 3 });
}

#[test]
fn a_counter_of_which_too_many_are_held_is_reported_until_the_same_line_has_lowered_it() {
    let mut cluster = stocked(3);
    UNITS.iter().flat_map(|&from| FLOWS.map(|to| (from, to))).for_each(|link| _ = cluster.cut_links.insert(link));
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    recover_and_hold(&mut cluster, &[UNITS, FLOWS]);
    assert_eq!(lower(&mut cluster, 3, 0), Finding::TooManyHeld { held: 1 });
    assert_eq!((refused_counts(&mut cluster), bar(&mut cluster, 0, "k", "1")), (1, Finding::Done));
    cluster.wait(5 * SECOND);
    assert_eq!(refused_counts(&mut cluster), 1, "the unit that was given back is sold");
    assert_eq!((lower(&mut cluster, 3, 0), refused_counts(&mut cluster)), (Finding::Lowered { from: 1 }, 0));
}

static DEPOT: Program = role(1, &[(0, 1, depot)]);

/// Each letter of the key is a step. `t` takes a unit of `u`, which `c` commits and `r` releases. `w` waits until the key's set has
/// something. `u` adds to that counter, `v` to another, and `b` to both.
fn depot(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        let increment = |name: &u8| Increment { key: [*name][..].into(), identity: key.clone(), amount: 1 };
        let add_to = |names: &[u8]| Op::Increment { table: 1, increments: names.iter().map(increment).collect() };
        for (step, letter) in (1..).zip(key.iter()) {
            let op = match letter {
                b't' => Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] },
                b'c' => Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] },
                b'r' => Op::Settle { holds: vec![(1, Verdict::Release)] },
                b'b' => add_to(b"vu"),
                b'w' => {
                    ship(cx.clone(), &key).await?;
                    continue;
                }
                &name => add_to(&[name]),
            };
            match cx.perform(step, op).await {
                Outcome::Done => {}
                failure => return show(failure),
            }
        }
        show(Outcome::Done)
    })
}

fn listed(cluster: &mut Cluster) -> Vec<WorkflowSummary> {
    cluster.workflows(cluster.leader(FLOWS))
}

/// The counter holds a unit for the workflow of the key `tc`, which has not heard that.
fn with_a_pending_take() -> Cluster {
    let mut cluster = running(&DEPOT);
    cluster.disconnect(&UNITS, &FLOWS);
    cluster.send("buy tc 1");
    cluster.wait(SECOND);
    assert_eq!(cluster.ask("count u"), "Units([1])");
    cluster
}

#[test]
fn a_workflow_from_before_a_recovery_adds_nothing_to_a_recounted_counter_however_late_it_comes() {
    for (key, unsold, wait) in [("wu", 0, SECOND), ("wu", 2, 100 * SECOND), ("wb", 3, SECOND)] {
        let mut cluster = running(&DEPOT);
        assert_eq!(cluster.ask(&format!("buy {key} 1")), "504");
        recover_and_hold(&mut cluster, &[UNITS, FLOWS]);
        lower(&mut cluster, 2, unsold);
        resume(&mut cluster);
        cluster.wait(wait);
        assert_eq!(cluster.ask(&format!("add {key} a")), "Done");
        for _ in 0..2 {
            assert_eq!(cluster.ask(&format!("buy {key} 1")), "504");
            cluster.wait(60 * SECOND);
            assert_eq!((seen(&mut cluster), cluster.ask("count v")), (unsold.min(2), "Units([0])".into()));
            let listed = listed(&mut cluster);
            assert!(listed[0].waits_for == WaitsFor::Operator && listed[0].may_be_abandoned, "{listed:?}");
            assert!(listed[0].next_increment.as_ref().is_some_and(|it| it.keys.contains(&("75".into(), Some(1)))));
            FLOWS.into_iter().chain(UNITS).for_each(|node| cluster.start(node));
            cluster.wait(10 * SECOND);
        }
        assert_eq!((cluster.ask("buy u 1"), seen(&mut cluster)), ("Done".into(), unsold.min(2) + 1), "this is new");
    }
}

#[test]
fn an_increment_goes_on_if_no_count_can_have_it_twice() {
    for (key, shards, is_sent_again) in
        [("wv", &[UNITS, FLOWS][..], false), ("wu", &[UNITS, FLOWS], true), ("wu", &[UNITS], false)]
    {
        let mut cluster = running(&DEPOT);
        assert_eq!(cluster.ask(&format!("buy {key} 1")), "504");
        recover_and_hold(&mut cluster, shards);
        if is_sent_again {
            assert_eq!(cluster.ask("increment u wu"), "Done");
        }
        let units = seen(&mut cluster);
        assert_eq!(lower(&mut cluster, units, 1), Finding::Lowered { from: units });
        resume(&mut cluster);
        assert_eq!([format!("add {key} a"), format!("buy {key} 1")].map(|it| cluster.ask(&it)), ["Done"; 2]);
        assert_eq!(seen(&mut cluster), if shards.contains(&FLOWS) { 1 } else { 2 });
    }
}

#[test]
fn units_that_an_increment_has_passed_on_are_committed_before_the_count() {
    let mut cluster = running(&DEPOT);
    assert_eq!(cluster.ask("buy twvc 1"), "504");
    cluster.disconnect(&FLOWS, &UNITS);
    assert_eq!(cluster.ask("add twvc a"), "Done");
    cluster.wait(2 * SECOND);
    recover_while_units_are_silent(&mut cluster);
    assert!(listed(&mut cluster)[0].is_changing_a_counter);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!((seen(&mut cluster), cluster.ask("count v")), (1, "Units([1])".into()));
    assert_eq!(lower(&mut cluster, 1, 1), Finding::NotLowered { units: 1 });
    resume(&mut cluster);
    assert_eq!(["buy twvc 1", "count u"].map(|it| cluster.ask(it)), ["Done", "Units([1])"]);
}

#[test]
fn a_barred_workflow_leaves_its_pending_take_to_an_operator_at_a_counter_that_is_not_held() {
    let mut cluster = with_a_pending_take();
    recover_while_units_are_silent(&mut cluster);
    assert_eq!(cluster.ask("count u"), "Units([1])", "it has given up before it could be barred");
    assert_eq!(listed(&mut cluster)[0].pending_take.as_ref().unwrap().keys, [("75".into(), Some(1))]);
    assert_eq!(bar(&mut cluster, 0, "tc", "1"), Finding::Done);
    cluster.wait(5 * SECOND);
    cluster.cut_links.clear();
    resume(&mut cluster);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(40 * SECOND);
    assert_eq!(["buy tc 1", "count u"].map(|it| cluster.ask(it)), ["500", "Units([1])"]);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).forgotten_takes.len(), 1);
}

fn recover_while_units_are_silent(cluster: &mut Cluster) {
    cluster.leaves_held = true;
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Default::default()));
    cluster.found(FLOWS[2]);
    cluster.wait(20 * SECOND);
}

#[test]
fn a_workflow_releases_no_take_until_it_could_have_been_barred() {
    for is_barred in [false, true] {
        let mut cluster = running(&DEPOT);
        assert_eq!(cluster.ask("buy twr 1"), "504");
        recover_and_hold(&mut cluster, &[FLOWS]);
        assert_eq!(["add twr a", "buy twr 1", "count u"].map(|it| cluster.ask(it)), ["Done", "504", "Units([1])"]);
        if is_barred {
            assert_eq!(bar(&mut cluster, 0, "twr", "1"), Finding::Done);
        }
        resume(&mut cluster);
        let expected = if is_barred { ["504", "Units([1])"] } else { ["Done", "Units([2])"] };
        assert_eq!(["buy twr 1", "count u"].map(|it| cluster.ask(it)), expected);
        let waiting = Vec::from_iter(listed(&mut cluster).iter().map(|it| (it.waits_for, it.takes.len())));
        assert_eq!(waiting, Vec::from_iter(is_barred.then_some((WaitsFor::Operator, 1))));
    }
}

static FROM_TWO_SHARDS: Program = role(1, &[(0, 1, take_from_each)]);

/// Takes a unit from each counter whose name is a letter of the event, and commits.
fn take_from_each(cx: Cx, event: &[u8]) -> Flow {
    let amounts = Vec::from_iter(event.chunks(1).map(|name| (name.into(), 1)));
    Box::pin(async move {
        let taken = cx.perform(1, Op::Take { table: 1, amounts }).await;
        if taken == Outcome::Done {
            cx.perform(2, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        }
        show(taken)
    })
}

#[test]
fn a_pending_take_does_not_count_on_a_part_that_its_counter_has_forgotten() {
    const MORE_UNITS: [NodeId; 3] = [10, 11, 12];
    let shards = |all: &[[NodeId; 3]]| Vec::from_iter(all.iter().map(Vec::from));
    let mut cluster = Cluster::with_shards(1, vec![shards(&[SETS]), shards(&[FLOWS]), shards(&[UNITS, MORE_UNITS])]);
    cluster.edited = Some(&FROM_TWO_SHARDS);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    let is_in = |index, name: char| cluster.layout().shard_of(2, &[name as u8]).index == index;
    let [forgetful, held] = [0, 1].map(|index| ('a'..='z').find(|&name| is_in(index, name)).unwrap());
    assert_eq!([forgetful, held].map(|name| cluster.ask(&format!("increment {name} 1"))), ["Done"; 2]);

    // The take is from before a recovery of its own shard, so it waits at a held counter, and does not give up.
    cluster.kill(UNITS[2]);
    cluster.cut_off.extend(MORE_UNITS);
    cluster.wait(5 * SECOND);
    let request = format!("buy {forgetful}{held} 1");
    cluster.send(&request);
    cluster.wait(SECOND);
    recover_and_hold(&mut cluster, &[MORE_UNITS, FLOWS]);
    UNITS[..2].iter().for_each(|&node| cluster.kill(node));
    cluster.start(UNITS[2]);
    recover_and_hold(&mut cluster, &[UNITS]);
    cluster.input(MORE_UNITS[0], Input::Resume { founding: cluster.status(MORE_UNITS[0]).held.unwrap() });
    resume(&mut cluster);
    assert_eq!([request, format!("count {forgetful}")].map(|it| cluster.ask(&it)), ["Done", "Units([0])"]);
}

#[test]
fn a_barred_workflow_finishes_its_fold_while_held_so_that_its_take_can_be_ended_before_the_count() {
    for wait in [0, 100 * SECOND] {
        let mut cluster = crate::early_answers::scripted(|_| {});
        cluster.send("run k 0 twfC");
        cluster.wait(SECOND);
        cluster.cut_off.extend(UNITS);
        cluster.ask("add gok yes");
        cluster.wait(2 * SECOND);
        recover_and_hold(&mut cluster, &[UNITS, FLOWS]);
        cluster.wait(wait);
        assert!(!listed(&mut cluster)[0].may_be_abandoned);
        assert_eq!(bar(&mut cluster, 0, "k", "0"), Finding::Done);
        cluster.wait(SECOND);
        let listed = listed(&mut cluster);
        assert!(listed[0].may_be_abandoned && listed[0].takes.len() == 1, "{listed:?}");
    }
}

/// A workflow that has taken the only unit and made a call, and waits for ten minutes, in a cluster that is held.
fn with_a_paid_holder() -> Cluster {
    let mut cluster = crate::early_answers::scripted(|_| {});
    assert_eq!(cluster.ask("run k 0 tcedC"), "early");
    cluster.wait(5 * SECOND);
    recover_and_hold(&mut cluster, &[FLOWS, UNITS]);
    cluster.wait(5 * SECOND);
    cluster
}

#[test]
fn a_holder_that_has_made_a_call_can_be_abandoned_before_a_recount() {
    let mut cluster = with_a_paid_holder();
    let leader = cluster.leader(FLOWS);
    let [listed] = &cluster.workflows(leader)[..] else { panic!("there is one workflow") };
    assert!(listed.may_be_abandoned && listed.calls.len() == 1);
    cluster.end(leader, listed.workflow);
    cluster.wait(5 * SECOND);
    assert_eq!((cluster.workflows(leader).len(), cluster.ask("count u")), (0, crate::scripts::STOCK.to_string()));
}

#[test]
fn a_barred_holder_that_has_made_a_call_leaves_its_release_to_an_operator() {
    let mut cluster = with_a_paid_holder();
    bar(&mut cluster, 0, "k", "0");
    resume(&mut cluster);
    cluster.wait(700 * SECOND);
    assert_eq!(cluster.ask("count u"), (crate::scripts::STOCK - 1).to_string());
    assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), 1);
}

#[test]
fn a_workflow_at_a_take_is_listed_with_the_bar_that_keeps_it_from_taking_after_the_resumption() {
    let mut cluster = crate::early_answers::scripted(|_| {});
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("run k 0 tC");
    cluster.wait(SECOND);
    recover_and_hold(&mut cluster, &[FLOWS, UNITS]);
    cluster.cut_links.clear();
    cluster.wait(5 * SECOND);
    let leader = cluster.leader(FLOWS);
    let bar = cluster.workflows(leader).pop().unwrap().bar.unwrap();
    assert_eq!(cluster.reconcile(leader, &[], bar), Finding::Done);
    resume(&mut cluster);
    cluster.wait(5 * SECOND);
    assert_eq!(["run k 0 tC", "count u"].map(|it| cluster.ask(it)), ["500".into(), crate::scripts::STOCK.to_string()]);
}
