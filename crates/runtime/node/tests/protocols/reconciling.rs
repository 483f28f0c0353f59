//! After a forced recovery a shard is held, until an operator has told it what it may have forgotten, and resumes it.

use std::collections::BTreeSet;

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::program::{role, ship, show};
use crate::steps_after_a_call::running;
use crate::stocked;

/// Loses all but the last replica of each of these shards, and leaves them held.
pub fn recover_and_hold(cluster: &mut Cluster, shards: &[[NodeId; 3]]) {
    cluster.leaves_held = true;
    shards.iter().flat_map(|shard| &shard[..2]).for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.clear();
    cluster.cut_links.clear();
    shards.iter().for_each(|shard| cluster.found(shard[2]));
    cluster.wait(10 * SECOND);
}

fn holds(cluster: &Cluster) -> Vec<(NodeId, u64)> {
    (0..GATE).filter_map(|node| Some((node, cluster.status(node).held?))).collect()
}

pub fn resume(cluster: &mut Cluster) {
    holds(cluster).into_iter().for_each(|(node, founding)| cluster.input(node, Input::Resume { founding }));
    cluster.wait(5 * SECOND);
}

fn reconcile(cluster: &mut Cluster, correction: Correction) -> Finding {
    cluster.reconcile(SETS[0], &holds(cluster), correction)
}

pub fn mark_sealed(cluster: &mut Cluster, key: &str) -> Finding {
    let key = Bytes::from(key.as_bytes());
    reconcile(cluster, Correction::MarkSealed { role: 1, home: key.clone(), table: 0, key })
}

pub fn bar(cluster: &mut Cluster, step: StepId, key: &str, identity: &str) -> Finding {
    reconcile(
        cluster,
        Correction::Bar { role: 1, step, key: key.as_bytes().into(), identity: identity.as_bytes().into() },
    )
}

fn lowering(seen: u64, to: u64) -> Correction {
    Correction::Lower { table: 1, key: b"u"[..].into(), seen, to }
}

pub fn lower(cluster: &mut Cluster, seen: u64, to: u64) -> Finding {
    reconcile(cluster, lowering(seen, to))
}

pub fn seen(cluster: &mut Cluster) -> u64 {
    let found = reconcile(cluster, Correction::Show { table: 1, key: b"u"[..].into() });
    if let Finding::Shown { units } = found { units } else { panic!("{found:?}") }
}

/// The identities of the stored increments, in order.
pub fn increments(cluster: &mut Cluster, only_held: bool) -> Vec<String> {
    let (mut hashes, mut all) = (0..END_OF_EXPORT, BTreeSet::new());
    while !hashes.is_empty() {
        let found = reconcile(cluster, Correction::ListIncrements { table: 1, hashes: hashes.clone(), only_held });
        let Finding::Increments { stored, end } = found else { panic!("{found:?}") };
        stored.iter().for_each(|it| assert!(all.insert(String::from_utf8_lossy(&it.identity).into_owned())));
        hashes.start = end;
    }
    all.into_iter().collect()
}

pub fn add_forgotten(cluster: &mut Cluster, identity: &str, is_trial: bool) -> Finding {
    let increment = Increment { key: b"u"[..].into(), identity: identity.as_bytes().into(), amount: 1 };
    reconcile(cluster, Correction::AddForgotten { table: 1, increment, is_trial })
}

fn charges(cluster: &Cluster) -> usize {
    BTreeSet::from_iter(&cluster.calls).len()
}

fn the_workflow(cluster: &mut Cluster) -> WorkflowSummary {
    let listed = cluster.workflows(cluster.leader(FLOWS));
    assert_eq!(listed.len(), 1, "{listed:?}");
    listed[0].clone()
}

#[test]
fn a_hold_outlasts_restarts_checkpoints_and_the_replacement_of_every_replica() {
    for shard in [SETS, FLOWS, UNITS] {
        let mut cluster = stocked(1);
        assert_eq!(holds(&cluster), [], "a new shard is not held");
        recover_and_hold(&mut cluster, &[shard]);
        let held = holds(&cluster);
        assert_eq!(Vec::from_iter(held.iter().map(|it| it.0)), shard);
        for node in shard {
            cluster.restart_with(node, Data::default());
            cluster.quiesce();
            for n in 0..20 {
                assert_eq!(
                    [format!("add k{node}{n} a"), format!("increment u {n}")].map(|it| cluster.ask(&it)),
                    ["Done"; 2]
                );
            }
            shard.into_iter().for_each(|node| cluster.start(node));
            cluster.quiesce();
            assert_eq!(holds(&cluster), held);
        }
        assert_ne!(cluster.ask("buy k 1"), "sealed ");
        assert_eq!(charges(&cluster), 0);
    }
}

#[test]
fn a_resume_at_one_replica_reaches_one_that_was_away_and_outlasts_restarts() {
    for shard in [SETS, FLOWS, UNITS] {
        let mut cluster = stocked(1);
        recover_and_hold(&mut cluster, &[shard]);
        let founding = holds(&cluster)[0].1;
        cluster.kill(shard[0]);
        cluster.input(shard[1], Input::Resume { founding });
        cluster.wait(SECOND);
        shard.into_iter().for_each(|node| cluster.start(node));
        cluster.quiesce();
        assert_eq!((holds(&cluster), cluster.ask("buy k 1")), (vec![], "sealed ".into()));
    }
}

#[test]
fn commands_that_name_an_earlier_founding_do_nothing_to_the_next_hold() {
    let mut cluster = stocked(3);
    recover_and_hold(&mut cluster, &[UNITS]);
    let earlier = holds(&cluster);
    resume(&mut cluster);
    recover_and_hold(&mut cluster, &[UNITS]);
    earlier.iter().for_each(|&(node, founding)| cluster.input(node, Input::Resume { founding }));
    assert_eq!(cluster.reconcile(GATE, &earlier, lowering(3, 0)), Finding::NotHeld { units: 3 });
    assert_eq!((holds(&cluster).len(), cluster.ask("count u")), (3, "Units([3])".into()));
}

#[test]
pub fn a_held_shard_refuses_new_requests_and_goes_on_with_stored_answers_and_begun_calls() {
    let mut cluster = stocked(3);
    assert_eq!(cluster.ask("buy old 1"), "sealed ");
    cluster.stuck = Some("begun");
    assert_eq!(cluster.ask("buy begun 1"), "504");
    recover_and_hold(&mut cluster, &[FLOWS]);
    cluster.stuck = None;
    cluster.answer_halted_calls(200);
    cluster.history.clear();
    let answers = ["buy old 1", "buy begun 1", "buy new 1", "add new a", "read new"].map(|it| cluster.ask(it));
    assert_eq!(answers, ["sealed ", "sealed ", "503", "Done", "open a"]);

    let refused = Vec::from_iter(cluster.history.iter().filter(|it| it.0 == GATE).cloned());
    resume(&mut cluster);
    cluster.deliver_again(refused);
    assert_eq!(
        (charges(&cluster), cluster.ask("read new")),
        (2, "open a".into()),
        "a refused attempt has taken effect"
    );
    assert_eq!(cluster.ask("buy new 1"), "sealed a");
}

#[test]
fn a_request_that_was_sent_before_the_hold_was_known_is_not_refused_and_starts_nothing() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("say w 1").get(..6), Some("Folded"));
    cluster.disconnect(&[GATE], &FLOWS);
    let buy = cluster.send("buy k 1");
    cluster.drain();
    recover_and_hold(&mut cluster, &[FLOWS]);
    assert_eq!((cluster.answer(buy), charges(&cluster)), ("504".into(), 0));
}

#[test]
fn the_first_request_after_a_resume_is_not_refused() {
    let mut cluster = stocked(1);
    recover_and_hold(&mut cluster, &[FLOWS]);
    assert_eq!(cluster.ask("buy k 1"), "503");
    holds(&cluster).into_iter().for_each(|(node, founding)| cluster.input(node, Input::Resume { founding }));
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

#[test]
fn a_new_workflow_of_a_healthy_shard_gives_up_at_once_at_a_held_one() {
    for (shard, coordinators) in [(SETS, false), (SETS, true), (UNITS, false)] {
        let mut cluster = stocked(1);
        cluster.coordinators = coordinators;
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        recover_and_hold(&mut cluster, &[shard]);
        let asked_at = cluster.now;
        assert_eq!([cluster.ask("buy k 1"), cluster.ask("add k a")], ["Unavailable", "Done"]);
        assert!(cluster.now < asked_at + SECOND && charges(&cluster) == 0);
        assert_eq!(cluster.ask("count u"), "Units([1])");
    }
}

#[test]
fn a_fold_and_a_read_of_a_workflow_wait_until_their_shards_are_resumed() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    recover_and_hold(&mut cluster, &[SETS, UNITS]);
    assert_eq!(["say w 1", "ship k 1", "hear w"].map(|it| cluster.ask(it)), ["504", "504", "Values([None])"]);
    cluster.wait(60 * SECOND);
    resume(&mut cluster);
    assert_eq!((cluster.ask("say w 1").get(..6), &*cluster.ask("ship k 1")), (Some("Folded"), "open a"));
}

#[test]
pub fn a_workflow_that_may_have_paid_does_not_give_up_at_a_held_shard() {
    let mut cluster = stocked(1);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    recover_and_hold(&mut cluster, &[UNITS, FLOWS]);
    cluster.wait(60 * SECOND);
    assert_eq!(the_workflow(&mut cluster).holds, 1);
    resume(&mut cluster);
    cluster.answer_halted_calls(200);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

static PATIENT: Program = role(1, &[(0, 1, seal_wait_and_pay)]);

/// Seals the set, waits until the set `go` has something, and then calls out.
fn seal_wait_and_pay(cx: Cx, event: &[u8]) -> Flow {
    let (key, waited) = (Bytes::from(event), ship(cx.clone(), b"go"));
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key: key.clone() }).await;
        waited.await?;
        let call = Call {
            service: "bank",
            method: "POST",
            url: String::new(),
            bearer: None,
            headers: Default::default(),
            content_type: "",
            body: key,
        };
        cx.perform(3, Op::Call { call: Box::new(call), retry_seconds: 100, resolves: |status, _| status == 200 }).await;
        cx.perform(4, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        show(sealed_value)
    })
}

/// See [`crate::trusted_survivors`].
pub fn an_inherited_workflow_makes_its_call_only_once_it_is_resumed_and_not_if_its_key_is_marked() {
    for (wait, is_marked) in [(SECOND, false), (SECOND, true), (60 * SECOND, false), (60 * SECOND, true)] {
        let mut cluster = running(&PATIENT);
        assert_eq!(cluster.ask("buy k 1"), "504");
        recover_and_hold(&mut cluster, &[FLOWS]);
        assert_eq!([cluster.ask("add go a"), cluster.ask("buy k 1")], ["Done", "504"]);
        cluster.wait(wait);
        assert_eq!(charges(&cluster), 0, "a held shard has begun a call");
        if is_marked {
            assert_eq!(mark_sealed(&mut cluster, "k"), Finding::Done);
        }
        resume(&mut cluster);
        let expected = if is_marked { ("504".into(), 0) } else { ("sealed a".into(), 1) };
        assert_eq!((cluster.ask("buy k 1"), charges(&cluster)), expected);
        assert!(!is_marked || the_workflow(&mut cluster).waits_for == WaitsFor::Operator);
    }
}

#[test]
fn a_call_that_only_a_deposed_leader_had_logged_is_left_to_an_operator() {
    let mut cluster = stocked(2);
    let deposed = cluster.leader(FLOWS);
    let others = Vec::from_iter(FLOWS.into_iter().filter(|&it| it != deposed));
    cluster.disconnect(&FLOWS, &UNITS);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.cut_off.insert(SETS[2]);
    cluster.disconnect(&[deposed], &others);
    cluster.deliver_lost(deposed, cluster.leader(UNITS));
    cluster.kill(deposed);
    cluster.wait(5 * SECOND);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(buy), cluster.ask("buy k 2")], ["Unavailable", "sealed "]);
    others.iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    recover_and_hold_from(&mut cluster, deposed);
    assert!(the_workflow(&mut cluster).stuck_call.is_some_and(|call| call.expired));
    resume(&mut cluster);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(60 * SECOND);
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");
}

/// Recovers the sets' shard, and then the workflows' from a replica that is down.
fn recover_and_hold_from(cluster: &mut Cluster, founder: NodeId) {
    recover_and_hold(cluster, &[SETS]);
    cluster.start(founder);
    cluster.found(founder);
    cluster.wait(10 * SECOND);
}

#[test]
fn a_counter_is_lowered_once_for_each_line_and_only_while_it_is_held() {
    let mut cluster = stocked(2);
    cluster.wait(SECOND);
    cluster.cut_off.insert(UNITS[2]);
    assert_eq!([cluster.ask("buy a 1"), cluster.ask("buy b 1")], ["sealed "; 2]);
    cluster.wait(5 * SECOND);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!(reconcile(&mut cluster, lowering(2, 5)), Finding::NotLowered { units: 2 });
    assert_eq!(reconcile(&mut cluster, lowering(2, 0)), Finding::Lowered { from: 2 });
    assert_eq!(cluster.ask("increment u late"), "Done");
    assert_eq!(reconcile(&mut cluster, lowering(2, 0)), Finding::NotLowered { units: 1 });
    let held = holds(&cluster);
    resume(&mut cluster);
    assert_eq!(cluster.reconcile(GATE, &held, lowering(2, 0)), Finding::NotHeld { units: 1 });
    assert_eq!(cluster.ask("buy c 1"), "sealed ");
    assert!(cluster.ask("buy d 1").starts_with("Short"), "a unit is sold twice");
}

#[test]
fn a_counter_that_is_not_held_is_shown_with_the_units_that_takes_hold() {
    let mut cluster = stocked(3);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    recover_and_hold(&mut cluster, &[FLOWS]);
    assert_eq!(
        (lower(&mut cluster, 3, 3), cluster.ask("count u")),
        (Finding::NotHeld { units: 3 }, "Units([2])".into())
    );
}

#[test]
fn a_take_that_its_counter_has_forgotten_is_told_from_one_that_it_remembers() {
    // After the longer wait, the workflows are suspended and the hold is in the store.
    for wait in [SECOND, 60 * SECOND] {
        let mut cluster = stocked(2);
        cluster.stuck = Some("k");
        assert_eq!(cluster.ask("buy known 1"), "504");
        cluster.wait(wait);
        cluster.cut_off.insert(UNITS[2]);
        assert_eq!(cluster.ask("buy k 1"), "504");
        cluster.wait(wait);
        recover_and_hold(&mut cluster, &[UNITS]);
        let mut listed = cluster.workflows(cluster.leader(FLOWS));
        listed.sort_by_key(|it| it.workflow);
        let takes = listed.into_iter().flat_map(|it| it.open_takes);
        let found = Vec::from_iter(takes.map(|take| reconcile(&mut cluster, Correction::LookFor(take))));
        assert_eq!(found, [Finding::Remembered, Finding::Forgotten]);
        assert_eq!(reconcile(&mut cluster, lowering(2, 0)), Finding::TooManyHeld { held: 1 });
        assert_eq!(cluster.ask("count u"), "Units([0])");
    }
}

#[test]
fn the_units_of_a_forgotten_take_that_is_committed_are_not_sold_again() {
    let mut cluster = stocked(1);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    recover_and_hold(&mut cluster, &[FLOWS]);
    let leader = cluster.leader(FLOWS);
    let [take] = cluster.status(leader).forgotten_takes[..] else { panic!("the take is not listed") };
    cluster.input(leader, Input::CommitForgottenTake { take });
    resume(&mut cluster);
    assert!(cluster.status(leader).forgotten_takes.is_empty() && cluster.ask("buy other 1").starts_with("Short"));
}

/// A checkout of `k` has made its call, and is forgotten. Its key is in doubt.
fn with_a_key_in_doubt() -> Cluster {
    let mut cluster = stocked(3);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    recover_and_hold(&mut cluster, &[FLOWS]);
    (cluster.stuck, cluster.calls) = (None, Vec::new());
    cluster
}

pub fn reopen_the_key_in_doubt(cluster: &mut Cluster) {
    let leader = cluster.leader(FLOWS);
    let listed = cluster.workflows(leader).into_iter().find(|it| it.key == "6b" && it.identity.is_empty());
    cluster.input(leader, Input::Cancel { workflow: listed.unwrap().workflow });
    cluster.wait(5 * SECOND);
}

#[test]
fn a_request_that_is_barred_before_its_refund_is_not_confirmed_when_it_is_sent_again() {
    let mut cluster = with_a_key_in_doubt();
    assert_eq!([bar(&mut cluster, 0, "k", "1"), bar(&mut cluster, 0, "k", "1")], [Finding::Done, Finding::AlreadyDone]);
    assert_eq!(cluster.ask("buy k 1"), "500");
    resume(&mut cluster);
    assert_eq!(cluster.ask("buy k 2"), "504");
    reopen_the_key_in_doubt(&mut cluster);
    assert_eq!((cluster.ask("buy k 2"), charges(&cluster)), ("sealed ".into(), 1));
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    assert_eq!((cluster.ask("buy k 1"), charges(&cluster)), ("500".into(), 1));
}

#[test]
fn a_repeat_that_already_waits_for_a_key_in_doubt_makes_no_call_once_it_is_barred() {
    for wait in [SECOND, 60 * SECOND] {
        let mut cluster = with_a_key_in_doubt();
        resume(&mut cluster);
        assert_eq!(cluster.ask("buy k 1"), "504");
        cluster.wait(wait);
        assert_eq!(bar(&mut cluster, 0, "k", "1"), Finding::Done);
        reopen_the_key_in_doubt(&mut cluster);
        assert_eq!((cluster.ask("buy k 1"), charges(&cluster)), ("504".into(), 0));
    }
}

#[test]
pub fn what_a_shard_remembers_is_reported_and_left_as_it_is() {
    let mut cluster = stocked(2);
    assert_eq!(cluster.ask("buy paid 1"), "sealed ");
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    assert_eq!(
        [bar(&mut cluster, 0, "x", "1"), mark_sealed(&mut cluster, "x")],
        [const { Finding::NothingForgotten }; 2]
    );
    recover_and_hold(&mut cluster, &[FLOWS]);
    assert_eq!(bar(&mut cluster, 0, "paid", "1"), Finding::Answered { status: 200, body: "sealed ".into() });
    assert_eq!(mark_sealed(&mut cluster, "paid"), Finding::AlreadyDone);
    let workflow = the_workflow(&mut cluster).workflow;
    assert_eq!(bar(&mut cluster, 0, "k", "1"), Finding::HasCalled { workflow });
    assert_eq!(mark_sealed(&mut cluster, "k"), Finding::Done);
    cluster.stuck = None;
    cluster.answer_halted_calls(200);
    assert_eq!([cluster.ask("buy k 1"), cluster.ask("read k")], ["sealed "; 2], "the workflow that has paid commits");
}

/// See [`crate::trusted_survivors`].
pub fn a_bar_keeps_a_workflow_that_remembers_one_call_from_making_another() {
    let mut cluster = crate::early_answers::scripted(|_| {});
    assert_eq!([cluster.ask("run k 0 ecwc"), cluster.ask("run k 1 ecwc")], ["early"; 2]);
    cluster.wait(5 * SECOND);
    recover_and_hold(&mut cluster, &[FLOWS]);
    assert!(matches!(bar(&mut cluster, 0, "k", "0"), Finding::Answered { .. }));
    resume(&mut cluster);
    cluster.ask("add gok yes");
    cluster.wait(10 * SECOND);
    assert_eq!((charges(&cluster), the_workflow(&mut cluster).waits_for), (3, WaitsFor::Operator));
}

#[test]
fn a_checklist_outlasts_restarts_and_counts_only_for_its_own_founding() {
    let mut cluster = stocked(1);
    let done =
        |cluster: &mut Cluster, change| match reconcile(cluster, Correction::Checklist { replica: UNITS[1], change }) {
            Finding::Checklist(list) => list.map(|it| it.done.len()),
            other => panic!("{other:?}"),
        };
    let finish = Some(ChecklistChange::Finish(Reconciliation::Counts(1)));
    assert_eq!(done(&mut cluster, finish), None);
    for _ in 0..2 {
        recover_and_hold(&mut cluster, &[UNITS]);
        assert_eq!([done(&mut cluster, None), done(&mut cluster, finish)], [Some(0), Some(1)]);
        UNITS.into_iter().for_each(|node| cluster.start(node));
        cluster.quiesce();
        assert_eq!(done(&mut cluster, None), Some(1));
    }
    assert_eq!(done(&mut cluster, Some(ChecklistChange::Begin(Reconciliation::Counts(1)))), Some(0));
}

#[test]
fn a_marked_key_takes_no_new_fact_whether_it_was_open_or_held_by_a_workflow() {
    for is_held in [false, true] {
        let mut cluster = crate::early_answers::scripted(|_| {});
        assert_eq!(cluster.ask("add k a"), "Done");
        is_held.then(|| cluster.ask("run k 0 swcC"));
        recover_and_hold(&mut cluster, &[FLOWS]);
        assert_eq!(mark_sealed(&mut cluster, "k"), Finding::Done);
        if is_held {
            let WorkflowSummary { workflow, effects_digest, .. } = the_workflow(&mut cluster);
            let abandonment =
                Abandonment { effects_digest: effects_digest.unwrap(), commits: vec![], marks_sealed: false };
            cluster.input(cluster.leader(FLOWS), Input::Abandon { workflow, abandonment });
        }
        resume(&mut cluster);
        assert_eq!(cluster.ask("add k b"), "500");
        assert!(!crate::exports::under_seal_without_note(&mut cluster, "k").contains('b'));
        assert!(cluster.workflows(cluster.leader(FLOWS)).is_empty());
    }
}
