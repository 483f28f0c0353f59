//! A workflow that has changed anything is never refused, and keeps its holds until an operator names those effects.

use std::cell::Cell;

use becalm_node::sim_hooks::{Bug, plant};
use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, UNITS, order_to_end};
use crate::edits::run;
use crate::program::{HASTY, role, ship, show};
use crate::steps_after_a_call::{call, recover};

static SCRIPTED: Program = role(1, &[(0, 1, scripted)]);

thread_local! {
    /// Whether `budget` no longer fails, as under a release with lower costs.
    static HAVE_COSTS_FALLEN: Cell<bool> = const { Cell::new(false) };
}

/// `buy` takes the steps that its key names, with a `-` between them. A merge is `+` and its keys.
fn scripted(cx: Cx, event: &[u8]) -> Flow {
    let script = String::from_utf8(event.to_vec()).unwrap();
    Box::pin(async move {
        let (bytes, mut takes) = (|text: &str| Bytes::from(text.as_bytes()), Vec::new());
        for (step, word) in (100..).zip(script.split('-')) {
            let op = match word {
                "take" => {
                    takes.push(step);
                    Op::Take { table: 1, amounts: vec![(bytes("u"), takes.len() as u64)] }
                }
                "commit" => Op::Settle { holds: vec![(takes.remove(0), Verdict::Commit { payload: bytes("") })] },
                "release" => Op::Settle { holds: vec![(takes.remove(0), Verdict::Release)] },
                "credit" => {
                    let increments = vec![Increment { key: bytes("payee"), identity: bytes(&script), amount: 1 }];
                    Op::Increment { table: 1, increments }
                }
                "seal" => Op::Seal { table: 0, key: bytes(&script) },
                "call" => call(b"k"),
                "fold" => {
                    cx.perform(41, Op::Fold { table: 2, key: bytes("w"), event: bytes("w") }).await;
                    continue;
                }
                "wait" => {
                    ship(cx.clone(), b"gate").await?;
                    continue;
                }
                "budget" if HAVE_COSTS_FALLEN.get() => continue,
                "budget" => return Err(Reply::over_budget()),
                "fault" => return Err(Reply { status: 422, body: bytes("") }),
                merge => {
                    let writes = merge.split('+').skip(1).map(|key| (bytes(key), Facts::one(b"new", b"")));
                    Op::Merge { table: 0, writes: writes.collect() }
                }
            };
            cx.perform(step, op).await;
        }
        show(Outcome::Done)
    })
}

/// The counter `u` has three units, and the sets `f` and `g` are full.
fn prepared() -> Cluster {
    let mut cluster = crate::stocked(3);
    assert_eq!(["add f a,b,c", "add g a,b,c"].map(|it| cluster.ask(it)), ["Done"; 2]);
    run(&mut cluster, Some(&SCRIPTED));
    cluster
}

fn only_workflow(cluster: &mut Cluster) -> (NodeId, WorkflowSummary) {
    let leader = cluster.leader(FLOWS);
    let [listed] = cluster.workflows(leader).try_into().expect("there is one workflow");
    (leader, listed)
}

fn abandon(cluster: &mut Cluster, listed: &WorkflowSummary, commits: &[bool]) {
    let abandonment = Abandonment {
        effects_digest: listed.effects_digest.clone().unwrap(),
        commits: commits.into(),
        marks_sealed: false,
    };
    cluster.input(cluster.leader(FLOWS), Input::Abandon { workflow: listed.workflow, abandonment });
    cluster.wait(2 * SECOND);
}

/// The answer to a script, and the units that are then free.
fn outcome(cluster: &mut Cluster, script: &str) -> [String; 2] {
    [cluster.ask(&format!("buy {script} 1")), cluster.ask("count u")]
}

#[test]
fn a_runtime_error_is_a_refusal_only_if_nothing_can_have_been_stored() {
    for (script, answer, free) in [
        ("take-fault", "422", 3),
        ("take-release-fault", "422", 3),
        ("take-nokeys-fault", "422", 3),
        ("take-+f-fault", "422", 3),
        ("take-+f+g-fault", "422", 3),
        ("+a-fault", "500", 3),
        ("+f+a-fault", "500", 3),
        ("credit-fault", "500", 3),
        ("fold-fault", "500", 3),
        ("take-commit-fault", "500", 2),
        ("take-credit-release-fault", "500", 3),
        ("take-+a-fault", "504", 2),
        ("take-+f+a-fault", "504", 2),
        ("take-credit-fault", "504", 2),
        ("take-fold-budget", "504", 2),
        ("credit-seal-fault", "504", 3),
        ("take-take-commit-fault", "504", 0),
    ] {
        let mut cluster = prepared();
        let expected = [answer.to_owned(), format!("Units([{free}])")];
        assert_eq!(outcome(&mut cluster, script), expected, "{script}");
        run(&mut cluster, Some(&SCRIPTED));
        assert_eq!(outcome(&mut cluster, script), expected, "{script}, after a restart");
        assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), usize::from(answer == "504"), "{script}");
    }
}

#[test]
fn a_plain_cancellation_neither_ends_nor_halts_a_workflow_that_has_changed_something() {
    for change in ["+a", "+f+a", "credit", "fold", "take-commit"] {
        let (mut cluster, request) = (prepared(), format!("buy {change}-take-wait-commit 1"));
        assert_eq!(cluster.ask(&request), "504");
        let (leader, listed) = only_workflow(&mut cluster);
        assert_eq!((listed.effects.len(), listed.may_be_cancelled, listed.may_be_abandoned), (1, false, true));
        cluster.input(leader, Input::Cancel { workflow: listed.workflow });
        cluster.wait(SECOND);
        assert_eq!([cluster.ask("add gate a"), cluster.ask(&request)], ["Done"; 2], "{change}");
    }
}

#[test]
fn a_digest_does_not_name_another_request_that_has_the_same_number_elsewhere() {
    let [(_, meant), (mut elsewhere, other)] = ["1", "2"].map(|id| {
        let mut cluster = prepared();
        assert_eq!(cluster.ask(&format!("buy take-credit-fault {id}")), "504");
        let (_, listed) = only_workflow(&mut cluster);
        (cluster, listed)
    });
    assert_eq!(meant.workflow, other.workflow, "each group numbers its own workflows");
    abandon(&mut elsewhere, &meant, &[false]);
    assert_eq!(elsewhere.ask("buy take-credit-fault 2"), "504");
}

#[test]
fn effects_and_their_digest_are_listed_alike_when_suspended_and_without_the_version() {
    let mut cluster = prepared();
    assert_eq!(cluster.ask("buy take-credit-+f+a-wait 1"), "504");
    let (_, first) = only_workflow(&mut cluster);
    let keys = |state: &str, keys: &[(&str, Option<u64>)]| {
        let keys = keys.iter().map(|&(key, amount)| (key.to_owned(), amount)).collect();
        ListedKeys { state: state.to_owned(), keys, more: 0 }
    };
    let credit = LastingEffect::Increment(keys("units", &[("7061796565", Some(1))]));
    assert_eq!(first.effects, [credit, LastingEffect::PartialMerge(keys("sets", &[("66", None), ("61", None)]))]);
    assert_eq!(first.takes, [keys("units", &[("75", Some(1))])]);

    let situations: [fn(&mut Cluster); 2] = [|cluster| cluster.wait(50 * SECOND), |cluster| run(cluster, Some(&HASTY))];
    for situation in situations {
        situation(&mut cluster);
        let (_, listed) = only_workflow(&mut cluster);
        assert!(listed.suspended && listed.may_be_abandoned && !listed.may_be_cancelled);
        assert_eq!((&listed.effects, &listed.effects_digest), (&first.effects, &first.effects_digest));
    }
    abandon(&mut cluster, &first, &[true]);
    run(&mut cluster, Some(&SCRIPTED));
    assert_eq!(outcome(&mut cluster, "take-credit-+f+a-wait"), ["500", "Units([2])"]);
}

#[test]
fn an_order_for_effects_that_have_changed_since_neither_ends_nor_halts_the_workflow() {
    let mut cluster = prepared();
    assert_eq!(cluster.ask("buy credit-take-wait-call-fault 1"), "504");
    let (_, before) = only_workflow(&mut cluster);
    for wrong_verdicts in [&[][..], &[true, true]] {
        abandon(&mut cluster, &before, wrong_verdicts);
    }
    assert_eq!(cluster.ask("add gate a"), "Done");
    assert_eq!(outcome(&mut cluster, "credit-take-wait-call-fault"), ["504", "Units([2])"]);
    assert_eq!(cluster.calls.len(), 1);

    abandon(&mut cluster, &before, &[false]);
    let (leader, after) = only_workflow(&mut cluster);
    cluster.input(leader, Input::Cancel { workflow: after.workflow });
    assert_eq!(outcome(&mut cluster, "credit-take-wait-call-fault"), ["504", "Units([2])"]);
    abandon(&mut cluster, &after, &[true]);
    assert_eq!(outcome(&mut cluster, "credit-take-wait-call-fault"), ["500", "Units([2])"]);
}

#[test]
fn each_take_is_settled_as_ordered_even_by_a_later_leader_and_a_seal_is_released() {
    for (commits, free) in [([false, false], 3), ([true, false], 2), ([false, true], 1), ([true, true], 0)] {
        let (mut cluster, script) = (prepared(), "take-seal-take-credit-fault");
        assert_eq!(outcome(&mut cluster, script), ["504", "Units([0])"]);
        let (_, listed) = only_workflow(&mut cluster);
        cluster.disconnect(&FLOWS, &UNITS);
        abandon(&mut cluster, &listed, &commits);
        run(&mut cluster, Some(&SCRIPTED));
        cluster.cut_links.clear();
        cluster.quiesce();
        assert_eq!(outcome(&mut cluster, script), ["500".to_owned(), format!("Units([{free}])")]);
        assert_eq!(cluster.ask(&format!("add {script} a")), "Done");
        assert!(cluster.workflows(cluster.leader(FLOWS)).is_empty());
    }
}

#[test]
fn a_workflow_from_before_a_forced_recovery_is_listed_as_having_forgotten_effects() {
    let mut cluster = prepared();
    assert_eq!(cluster.ask("buy wait 1"), "504");
    assert!(only_workflow(&mut cluster).1.may_be_cancelled);
    recover(&mut cluster);
    let (leader, listed) = only_workflow(&mut cluster);
    assert_eq!((&listed.effects[..], listed.may_be_cancelled), (&[LastingEffect::Forgotten][..], false));
    cluster.input(leader, Input::Cancel { workflow: listed.workflow });
    assert_eq!(cluster.ask("buy wait 1"), "504");
    cluster.input(cluster.leader(FLOWS), order_to_end(&listed));
    assert_eq!(cluster.ask("buy wait 1"), "500");
}

/// Lets a workflow get as far as `begin` takes it while this bug is planted, so that its journal is one of format 18. The
/// counter has not heard of any release when another build replays that.
fn replayed_after(bug: Option<Bug>, script: &str, begin: fn(&mut Cluster)) -> [String; 2] {
    let mut cluster = prepared();
    HAVE_COSTS_FALLEN.set(false);
    assert_eq!(cluster.ask(&format!("buy {script} 1")), "504");
    cluster.disconnect(&FLOWS, &UNITS);
    plant(bug);
    begin(&mut cluster);
    cluster.wait(SECOND / 2);
    plant(None);
    HAVE_COSTS_FALLEN.set(true);
    run(&mut cluster, Some(&SCRIPTED));
    cluster.cut_links.clear();
    outcome(&mut cluster, script)
}

fn open_the_gate(cluster: &mut Cluster) {
    assert_eq!(cluster.ask("add gate a"), "Done");
}

#[test]
fn a_journal_that_began_to_release_after_a_change_and_a_fault_keeps_its_answer() {
    let answers = replayed_after(Some(Bug::ErrorRefusesAfterChange), "take-credit-wait-fault", open_the_gate);
    assert_eq!(answers, ["422", "Units([3])"]);
}

#[test]
fn a_journal_that_was_cancelled_after_a_change_keeps_its_answer() {
    let cancel = |cluster: &mut Cluster| {
        let (leader, listed) = only_workflow(cluster);
        cluster.input(leader, Input::Cancel { workflow: listed.workflow });
    };
    assert_eq!(replayed_after(Some(Bug::CancelIgnoresChanges), "take-credit-wait", cancel), ["409", "Units([3])"]);
}

#[test]
fn a_replay_that_gets_past_a_fault_of_the_first_run_ends_as_that_did() {
    for script in ["take-wait-budget-commit", "take-wait-budget-credit-commit"] {
        assert_eq!(replayed_after(None, script, open_the_gate), ["422", "Units([3])"], "{script}");
    }
}

#[test]
fn a_page_of_the_list_stays_short_however_many_keys_its_workflows_have_merged_into() {
    let mut cluster = prepared();
    let merge = |n| String::from_iter((0..3).map(|key| format!("+{n}.{key}{}", "k".repeat(990))));
    for n in 0..40 {
        cluster.send(&format!("buy {}wait 1", String::from_iter((0..8).map(|step| merge(8 * n + step) + "-"))));
        cluster.wait(SECOND / 4);
    }
    let leader = cluster.leader(FLOWS);
    let page = cluster.whole_page_of_workflows(leader);
    assert!(page.next.is_some() && page.workflows.len() < 25, "{} are on one page", page.workflows.len());
    assert_eq!(cluster.workflows(leader).iter().filter(|it| it.effects.len() == 8).count(), 40);
}

#[test]
fn a_key_that_is_marked_as_its_workflow_is_abandoned_is_not_paid_for_again() {
    let script = "seal-call-fault";
    for (marks_sealed, wait) in [(true, SECOND), (true, 60 * SECOND), (false, SECOND)] {
        let mut cluster = prepared();
        assert_eq!(cluster.ask(&format!("buy {script} 1")), "504");
        cluster.wait(wait);
        let (leader, listed) = only_workflow(&mut cluster);
        let abandonment = Abandonment { effects_digest: listed.effects_digest.unwrap(), commits: vec![], marks_sealed };
        cluster.input(leader, Input::Abandon { workflow: listed.workflow, abandonment });
        assert_eq!(cluster.ask(&format!("buy {script} 1")), "500");
        cluster.edited = None;
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(5 * SECOND);
        let (calls, expected) = (cluster.calls.len(), if marks_sealed { ("Sealed", 0) } else { ("sealed ", 1) });
        assert_eq!((&*cluster.ask(&format!("buy {script} 2")), cluster.calls.len() - calls), expected);
    }
}
