//! A workflow that may have paid in what a forced recovery forgot is never told that it has done nothing.

use becalm_node::*;

use crate::cluster::{FLOWS, SETS, UNITS};
use crate::program::{role, ship, show};
use crate::reconciling::{bar, lower, recover_and_hold, reopen_the_key_in_doubt, resume, seen};
use crate::steps_after_a_call::running;
use crate::stocked;

/// Takes a unit, or else releases the set that it has sealed and refuses.
static SHOP: Program = role(
    1,
    &[(0, 1, |cx, event| {
        let seal = Op::Seal { table: 0, key: event.into() };
        let seals = event != b"unsealed";
        Box::pin(async move {
            if seals {
                cx.perform(1, seal).await;
            }
            let taken = cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
            if seals {
                cx.perform(3, Op::Settle { holds: vec![(1, Verdict::Release)] }).await;
            }
            show(taken)
        })
    })],
);

#[test]
fn a_barred_workflow_whose_pending_take_falls_short_is_answered_as_abandoned() {
    for (key, wait) in [("unsealed", SECOND), ("unsealed", 60 * SECOND), ("k", SECOND), ("k", 60 * SECOND)] {
        let mut cluster = running(&SHOP);
        assert_eq!(cluster.ask("increment u more"), "Done");
        cluster.disconnect(&FLOWS, &UNITS);
        cluster.send(&format!("buy {key} 1"));
        cluster.wait(SECOND);
        recover_and_hold(&mut cluster, &[UNITS, FLOWS]);
        assert_eq!(bar(&mut cluster, 0, key, "1"), Finding::Done);
        let seen = seen(&mut cluster);
        assert!(matches!(lower(&mut cluster, seen, 0), Finding::Lowered { .. }));
        cluster.wait(wait);
        resume(&mut cluster);
        cluster.wait(40 * SECOND);
        if key == "k" {
            reopen_the_key_in_doubt(&mut cluster);
        }
        assert_eq!(cluster.ask(&format!("buy {key} 1")), "500");
        assert!(cluster.ask("buy other 1").starts_with("Short"));
    }
}

/// Waits until the set has something, and then has a runtime error.
static FLAWED: Program = role(
    1,
    &[(0, 1, |cx, event| {
        let waited = ship(cx, event);
        Box::pin(async move { waited.await.and(Err(Reply::over_budget())) })
    })],
);

#[test]
fn a_runtime_error_is_no_refusal_in_a_workflow_from_before_a_recovery() {
    let mut cluster = running(&FLAWED);
    assert_eq!(["add early a", "buy early 1", "buy late 1"].map(|it| cluster.ask(it)), ["Done", "422", "504"]);
    recover_and_hold(&mut cluster, &[FLOWS]);
    resume(&mut cluster);
    assert_eq!(["add late a", "buy late 1"].map(|it| cluster.ask(it)), ["Done", "500"]);
    assert_eq!(["buy early 1", "buy late 2"].map(|it| cluster.ask(it)), ["422"; 2], "these have done nothing");
}

#[test]
fn a_barred_workflow_gives_back_a_pending_take_while_its_counter_is_held() {
    let mut cluster = stocked(1);
    UNITS.iter().flat_map(|&from| FLOWS.map(|to| (from, to))).for_each(|link| _ = cluster.cut_links.insert(link));
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    recover_and_hold(&mut cluster, &[UNITS, FLOWS]);
    assert_eq!(lower(&mut cluster, 1, 0), Finding::TooManyHeld { held: 1 });
    assert_eq!(bar(&mut cluster, 0, "k", "1"), Finding::Done);
    cluster.wait(5 * SECOND);
    assert_eq!(lower(&mut cluster, 1, 0), Finding::Lowered { from: 1 });
    resume(&mut cluster);
    assert!(cluster.ask("buy other 1").starts_with("Short"), "a unit is sold twice");
}

#[test]
fn a_workflow_that_finds_its_own_forgotten_seal_can_be_barred_before_it_answers() {
    for (wait, is_barred) in [(SECOND, true), (60 * SECOND, true), (SECOND, false), (60 * SECOND, false)] {
        let mut cluster = stocked(1);
        while cluster.leader(FLOWS) == FLOWS[2] {
            cluster.start(FLOWS[2]);
            cluster.wait(5 * SECOND);
        }
        cluster.disconnect(&FLOWS, &SETS);
        cluster.send("buy k 1");
        cluster.wait(SECOND / 2);
        cluster.cut_off.insert(FLOWS[2]);
        cluster.cut_links.clear();
        assert_eq!(cluster.ask("buy k 1"), "sealed ");
        recover_and_hold(&mut cluster, &[FLOWS]);
        cluster.wait(wait);
        assert_eq!(cluster.ask("buy k 1"), "504", "a request that has paid is told that another has sealed its key");
        if is_barred {
            assert_eq!((bar(&mut cluster, 0, "k", "1"), cluster.ask("buy k 1")), (Finding::Done, "500".into()));
        }
        resume(&mut cluster);
        assert_eq!(cluster.ask("buy k 1"), if is_barred { "500" } else { "Sealed" });
    }
}
