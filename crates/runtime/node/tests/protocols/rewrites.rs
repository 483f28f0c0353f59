//! Fences that are sent at once, answers that are stored with a decision, and proposals that are spaced out.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::program::ROLES;
use crate::stocked;

const USUAL: &Schema = ROLES[0].schema;
static SCHEMA: Schema =
    Schema { tables: &[Table { sealed_at: Some(1), ..USUAL.tables[0] }, Table { ..USUAL.tables[1] }], ..*USUAL };
static THAWING_SETS: Program = role(0, &[]);
static OPTIMISED_FLOWS: Program = role(1, &[(0, 1, try_out)]);

pub const fn role(role: RoleId, workflows: &'static [(StepId, Version, WorkflowFn)]) -> Program {
    let part = Part::Role { role, route: |_, _| unreachable!("it is no front"), workflows, folds: &[], rules: &[] };
    Program { schema: &SCHEMA, part, earlier: &[] }
}

/// Seals the set, takes a unit, calls out, and releases both; but for the key `kept` it commits the seal.
fn try_out(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    let verdict = if event == b"kept" { Verdict::Commit { payload: Bytes::default() } } else { Verdict::Release };
    Box::pin(async move {
        cx.schedule(Schedule { fence_at_once: true, ..Schedule::default() });
        assert!(matches!(cx.perform(1, Op::Seal { table: 0, key: key.clone() }).await, Outcome::SealedValue(_)));
        assert_eq!(cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await, Outcome::Done);
        let call = Box::new(Call {
            service: "bank",
            method: "POST",
            url: String::new(),
            bearer: None,
            headers: Default::default(),
            content_type: "",
            body: key,
        });
        cx.perform(3, Op::Call { call, retry_seconds: 100, resolves: |status, _| status == 200 }).await;
        cx.schedule(Schedule { answer_with_decision: true, ..Schedule::default() });
        cx.perform(4, Op::Settle { holds: vec![(1, verdict), (2, Verdict::Release)] }).await;
        Ok(Reply { status: 200, body: b"released"[..].into() })
    })
}

/// A cluster with one unit, and with `a` in the set `k`.
pub fn optimised(tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = stocked(1);
    (cluster.edited_sets, cluster.edited, cluster.tune) = (Some(&THAWING_SETS), Some(&OPTIMISED_FLOWS), Some(tune));
    [SETS, FLOWS].concat().into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster
}

pub fn frozen_keys(cluster: &Cluster) -> [u64; 3] {
    SETS.map(|node| cluster.figure(node, "frozen_keys"))
}

/// A leader fences `k`, and dies before any peer has the intent. The request is not repeated.
fn with_an_orphan() -> Cluster {
    let mut cluster = optimised(|_| {});
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&[leader], &FLOWS);
    cluster.send("buy k 1");
    cluster.run_until(|cluster| frozen_keys(cluster) == [1; 3]);
    cluster.kill(leader);
    cluster.start(GATE);
    cluster
}

#[test]
fn an_orphan_is_thawed_though_nobody_touches_it() {
    let mut cluster = with_an_orphan();
    cluster.wait(4 * SECOND);
    assert_eq!(frozen_keys(&cluster), [0; 3]);
    assert_eq!(["add k b", "read k", "count u"].map(|it| cluster.ask(it)), ["Done", "open ab", "Units([1])"]);
}

#[test]
fn an_orphan_is_thawed_after_its_replicas_restart_from_a_checkpoint() {
    let mut cluster = with_an_orphan();
    cluster.disconnect(&SETS, &FLOWS);
    let checkpoints = |cluster: &Cluster| SETS.map(|node| cluster.figure(node, "checkpoints"));
    let before = checkpoints(&cluster);
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("add j{n} a")), "Done"));
    assert!(checkpoints(&cluster).into_iter().zip(before).all(|(now, before)| now > before + 1));
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(4 * SECOND);
    assert_eq!(frozen_keys(&cluster), [1; 3]);
    cluster.cut_links.retain(|(from, _)| !SETS.contains(from));
    cluster.wait(SECOND);
    assert_eq!(frozen_keys(&cluster), [0; 3]);
    assert_eq!(["add k b", "read k"].map(|it| cluster.ask(it)), ["Done", "open ab"]);
}

#[test]
fn a_key_is_not_thawed_while_a_workflow_holds_it_in_memory_or_suspended() {
    let tunings: [fn(&mut Tuning); 2] = [|_| {}, |tuning| tuning.suspend_after = SECOND];
    for (tune, suspended) in tunings.into_iter().zip([0, 1]) {
        let mut cluster = optimised(tune);
        cluster.stuck = Some("k");
        cluster.send("buy k 1");
        cluster.wait(SECOND / 2);
        cluster.start(GATE);
        cluster.wait(3 * SECOND);
        assert_eq!((frozen_keys(&cluster), cluster.figure(FLOWS[0], "workflows_suspended")), ([1; 3], suspended));
        cluster.kill(cluster.leader(FLOWS));
        cluster.wait(5 * SECOND);
        assert_eq!(frozen_keys(&cluster), [1; 3]);
        cluster.stuck = None;
        assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["released", "Done"]);
    }
}

/// One replica acknowledges an add because it missed the fence. If another, which missed the commit, were thawed, it would
/// give the second acknowledgement.
#[test]
pub fn a_replica_that_missed_the_commit_of_a_seal_is_not_thawed() {
    let mut cluster = optimised(|_| {});
    let [informed, missed_fence, missed_commit] = SETS;
    cluster.disconnect(&SETS, &SETS);
    cluster.disconnect(&FLOWS, &[missed_fence]);
    cluster.stuck = Some("kept");
    cluster.send("buy kept 1");
    cluster.wait(3 * SECOND);
    let add = cluster.send_checked("add kept x");
    cluster.drain();

    cluster.cut_links.retain(|(from, _)| !FLOWS.contains(from));
    cluster.disconnect(&[informed, missed_fence], &[GATE]);
    cluster.disconnect(&FLOWS, &[missed_commit]);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader).remove(0);
    cluster.resolve_by_hand(leader, workflow.workflow, cluster.calls[0].clone());
    cluster.run_until(|cluster| cluster.figure(leader, "workflows_in_flight") == 0);
    cluster.cut_links.retain(|(from, _)| !FLOWS.contains(from));
    assert_eq!(cluster.answer(add), "504");
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("read kept"), "sealed ");
}

/// The same, where it is a later seal that reaches only that replica, and gives up.
#[test]
fn a_replica_that_missed_the_commit_of_a_seal_is_not_reopened_by_one_that_gives_up() {
    let mut cluster = crate::stocked(1);
    let [informed, missed_fence, missed_commit] = SETS;
    cluster.disconnect(&SETS, &SETS);
    cluster.stuck = Some("k");
    let first = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.disconnect(&FLOWS, &[missed_commit]);
    cluster.stuck = None;
    assert_eq!(cluster.answer(first), "sealed ");
    cluster.cut_links.retain(|(from, _)| !FLOWS.contains(from));
    cluster.disconnect(&FLOWS, &[informed, missed_fence]);
    assert_eq!(cluster.ask("buy k 2"), "Unavailable");
    cluster.wait(SECOND);
    assert_eq!(cluster.figure(missed_commit, "frozen_keys"), 1);
}

#[test]
fn a_stored_answer_is_told_by_no_leader_until_the_releases_have_landed() {
    for unreached in [SETS, UNITS] {
        let mut cluster = optimised(|_| {});
        cluster.stuck = Some("k");
        let first = cluster.send("buy k 1");
        cluster.wait(SECOND / 2);
        cluster.disconnect(&FLOWS, &unreached);
        cluster.stuck = None;
        assert_eq!([cluster.answer(first), cluster.ask("buy k 1")], ["504", "504"]);
        cluster.kill(cluster.leader(FLOWS));
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("buy k 1"), "504");
        let calls = cluster.calls.len();
        cluster.cut_links.clear();
        assert_eq!(["buy k 1", "count u", "add k b"].map(|it| cluster.ask(it)), ["released", "Units([1])", "Done"]);
        assert_eq!(cluster.calls.len(), calls);
    }
}

#[test]
fn spaced_proposals_all_get_through_in_few_entries() {
    let mut cluster = Cluster::new();
    for id in UNITS {
        let mut node = cluster.swap(id, None).unwrap();
        node.space_proposals(10 * MILLISECOND);
        cluster.swap(id, Some(node));
    }
    let entries = |cluster: &Cluster| cluster.figure(cluster.leader(UNITS), "consensus_entries");
    assert_eq!(cluster.ask("increment u first"), "Done");
    let (before, began) = (entries(&cluster), cluster.now);
    let sent = Vec::from_iter((0..4).map(|n| cluster.send(&format!("increment u {n}"))));
    sent.into_iter().for_each(|id| assert_eq!(cluster.answer(id), "Done"));
    // The simulated clock shows that the entry went out on the leader's own timer, and not at a later tick.
    assert_eq!((entries(&cluster) - before, cluster.now - began), (1, 10 * MILLISECOND));
    assert_eq!(cluster.ask("count u"), "Units([5])");
}
