//! A replay takes the path of the first run, whatever edits and releases have done to budgets and costs since.

use std::cell::Cell;

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS};
use crate::edits::run;
use crate::program::{SCHEMA, role, show};
use crate::stocked;

thread_local! {
    /// The step before which the flow has a runtime error, whatever its budget.
    static FAILS_BEFORE: Cell<StepId> = const { Cell::new(StepId::MAX) };
    /// A step, and how many times the ordinary budget the work before it costs.
    static COST: Cell<(StepId, u8)> = const { Cell::new((StepId::MAX, 0)) };
}

static SMALL: Program = role(1, &[(0, 1, buy::<1>)]);
static LARGE: Program = Program {
    schema: &Schema { edition: Edition { budget_factor: 3, ..Edition::NONE }, ..SCHEMA },
    ..role(1, &[(0, 1, buy::<3>)])
};

/// Takes a unit, pays, waits for the set to be readable, and commits.
fn buy<const FACTOR: u8>(cx: Cx, event: &[u8]) -> Flow {
    let (url, body) = (String::new(), Bytes::from(event));
    let call = Box::new(Call {
        service: "bank",
        method: "POST",
        url,
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    });
    let operations = [
        Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] },
        Op::Call { call, retry_seconds: 1000, resolves: |status, _| status == 200 },
        Op::Read { table: 0, keys: vec![event.into()], may_give_up: false },
        Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] },
    ];
    Box::pin(async move {
        for (step, op) in (1..).zip(operations) {
            let budget = match cx.budget() {
                Budget::OfProgram => FACTOR,
                Budget::Factor(factor) => factor,
                Budget::Unlimited => u8::MAX,
            };
            if step == FAILS_BEFORE.get() || step == COST.get().0 && COST.get().1 > budget {
                return Err(Reply { status: 422, body: Bytes::default() });
            }
            cx.perform(step, op).await;
        }
        show(Outcome::Done)
    })
}

/// Replaces the program. The order then waits at its call, or else at the read after that.
fn order(program: &'static Program, has_the_response: bool) -> Cluster {
    let mut cluster = stocked(1);
    run(&mut cluster, Some(program));
    cluster.stuck = (!has_the_response).then_some("k");
    cluster.disconnect(&FLOWS, &crate::cluster::SETS);
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster
}

fn heal_under(cluster: &mut Cluster, program: &'static Program) -> String {
    run(cluster, Some(program));
    cluster.cut_links.clear();
    cluster.stuck = None;
    let answer = cluster.ask("buy k 1");
    assert_eq!(cluster.ask("count u"), "Units([0])");
    assert!(cluster.calls.iter().all(|key| *key == cluster.calls[0]));
    answer
}

fn listed(cluster: &mut Cluster) -> WorkflowSummary {
    let leader = cluster.leader(FLOWS);
    cluster.workflows(leader).pop().expect("the order is in flight")
}

/// Each step before which the journal shows the work to have been done, and whether it has the call's response.
const LOGGED_WORK: [(StepId, bool); 4] = [(1, false), (2, false), (1, true), (2, true)];

#[test]
fn a_replay_that_fails_short_of_its_journal_keeps_its_holds_and_waits_for_a_program_that_does_not() {
    for (step, has_the_response) in LOGGED_WORK {
        let mut cluster = order(&SMALL, has_the_response);
        FAILS_BEFORE.set(step);
        assert_eq!(heal_under(&mut cluster, &SMALL), "504");
        assert_eq!(cluster.status(cluster.leader(FLOWS)).awaiting_version.len(), 1, "it is reported");
        FAILS_BEFORE.set(StepId::MAX);
        assert_eq!(heal_under(&mut cluster, &SMALL), "Done");
    }
}

#[test]
fn work_that_the_journal_shows_is_replayed_whatever_it_costs() {
    for (step, has_the_response) in LOGGED_WORK {
        COST.set((step, 1));
        let mut cluster = order(&SMALL, has_the_response);
        COST.set((step, 100));
        assert_eq!(heal_under(&mut cluster, &SMALL), "Done");
    }
}

#[test]
fn a_workflow_that_has_stopped_for_an_operator_keeps_its_holds_and_never_goes_on() {
    let mut cluster = order(&SMALL, true);
    FAILS_BEFORE.set(3);
    assert_eq!(heal_under(&mut cluster, &SMALL), "504");
    FAILS_BEFORE.set(StepId::MAX);
    assert_eq!(heal_under(&mut cluster, &LARGE), "504");
    assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), 1, "it is reported");

    let (leader, workflow) = (cluster.leader(FLOWS), listed(&mut cluster).workflow);
    cluster.end(leader, workflow);
    cluster.wait(SECOND);
    assert_eq!(cluster.ask("buy k 1"), "500");
}

#[test]
fn a_workflow_keeps_the_budget_that_admitted_it() {
    COST.set((4, 2));
    assert_eq!(heal_under(&mut order(&LARGE, false), &SMALL), "Done");
    assert_eq!(heal_under(&mut order(&SMALL, false), &LARGE), "504");
}

#[test]
fn a_workflow_is_listed_for_an_operator_only_once_its_halt_is_committed() {
    COST.set((4, 2));
    let mut cluster = order(&SMALL, true);
    let leader = cluster.leader(FLOWS);
    cluster.cut_links.clear();
    cluster.disconnect(&[leader], &FLOWS);
    crate::cluster::SETS.into_iter().for_each(|node| cluster.deliver_lost(leader, node));
    cluster.wait(10 * MILLISECOND);
    assert_eq!(listed(&mut cluster).waits_for, WaitsFor::Shard);
    cluster.cut_links.clear();
    cluster.wait(SECOND);
    assert_eq!(listed(&mut cluster).waits_for, WaitsFor::Operator);
}

#[test]
fn a_workflow_of_an_earlier_format_logs_its_stop_at_its_first_replay() {
    let mut cluster = sim_hooks::with_planted(sim_hooks::Bug::BudgetNotLogged, || order(&SMALL, true));
    cluster.wait(60 * SECOND);
    // To a replay, this is a stop that its release did not log.
    COST.set((3, 2));
    assert!(listed(&mut cluster).may_have_an_unlogged_stop);
    run(&mut cluster, Some(&SMALL));
    assert!(!listed(&mut cluster).may_have_an_unlogged_stop);
    assert_eq!(heal_under(&mut cluster, &LARGE), "504");
}

#[test]
fn a_workflow_of_an_earlier_format_goes_on_with_the_largest_budget_in_the_build() {
    static ROLLED_BACK: Program = Program { earlier: &[&LARGE], ..SMALL };
    COST.set((3, 2));
    let mut cluster = sim_hooks::with_planted(sim_hooks::Bug::BudgetNotLogged, || order(&LARGE, false));
    cluster.stuck = None;
    run(&mut cluster, Some(&ROLLED_BACK));
    assert_eq!(listed(&mut cluster).waits_for, WaitsFor::Data);
    assert_eq!(heal_under(&mut cluster, &SMALL), "Done");
}
