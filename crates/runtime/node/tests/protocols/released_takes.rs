//! A workflow may have released a take in what a forced recovery forgot, and come to another decision afterwards.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::program::{role, show};
use crate::reconciling::{recover_and_hold, resume};
use crate::steps_after_a_call::{call, running};

static CAUTIOUS: Program = role(1, &[(0, 1, take_read_and_commit)]);

/// Releases its unit if the set cannot be read. The key `pays` calls out before its commit, and `prepays` before its read.
fn take_read_and_commit(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        let taken = cx.perform(1, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        if taken != Outcome::Done {
            return show(taken);
        }
        if &key[..] == b"prepays" {
            cx.perform(2, call(&key)).await;
        }
        let read =
            cx.perform(3, Op::Read { table: 0, keys: [key.clone()].into_iter().collect(), may_give_up: true }).await;
        if read == Outcome::Unavailable {
            cx.perform(4, Op::Settle { holds: vec![(1, Verdict::Release)] }).await;
            return show(read);
        }
        if &key[..] == b"pays" {
            cx.perform(5, call(&key)).await;
        }
        cx.perform(6, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        show(Outcome::Done)
    })
}

/// The workflow of this key holds its take, and waits to read.
fn at_the_read(key: &str) -> Cluster {
    let mut cluster = running(&CAUTIOUS);
    while cluster.leader(FLOWS) == FLOWS[2] {
        cluster.start(FLOWS[2]);
        cluster.wait(5 * SECOND);
    }
    cluster.disconnect(&FLOWS, &SETS);
    cluster.send(&format!("buy {key} 1"));
    cluster.wait(SECOND);
    cluster
}

#[test]
pub fn a_take_that_was_released_in_what_was_forgotten_is_neither_committed_nor_paid_for() {
    for key in ["k", "pays", "prepays"] {
        let mut cluster = at_the_read(key);
        cluster.cut_off.insert(FLOWS[2]);
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask(&format!("buy {key} 1")), "Unavailable");
        let calls = cluster.calls.len();
        recover_and_hold(&mut cluster, &[FLOWS]);
        resume(&mut cluster);
        for _ in 0..2 {
            assert_eq!((cluster.ask(&format!("buy {key} 1")), cluster.calls.len()), ("504".into(), calls));
            cluster.wait(60 * SECOND);
        }
        let listed = cluster.workflows(cluster.leader(FLOWS));
        assert!(matches!(&listed[..], [it] if it.waits_for == WaitsFor::Operator && it.may_be_abandoned), "{listed:?}");
    }
}

#[test]
pub fn a_take_that_its_counter_still_holds_is_committed_after_a_recovery() {
    for (key, wait) in [("k", SECOND), ("k", 60 * SECOND), ("pays", SECOND), ("prepays", 60 * SECOND)] {
        let mut cluster = at_the_read(key);
        let left = cluster.ask("count u");
        recover_and_hold(&mut cluster, &[FLOWS]);
        cluster.wait(wait);
        resume(&mut cluster);
        cluster.answer_halted_calls(200);
        assert_eq!([cluster.ask(&format!("buy {key} 1")), cluster.ask("count u")], ["Done".into(), left]);
    }
}

#[test]
fn a_take_that_a_watermark_has_passed_gives_up_once_the_shard_that_kept_it_waiting_is_resumed() {
    static WITHDRAWING: Program = role(
        1,
        &[(0, 1, |cx, _| {
            Box::pin(async move {
                let taken = cx.perform(1, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
                if taken == Outcome::Done {
                    cx.perform(2, Op::Settle { holds: vec![(1, Verdict::Release)] }).await;
                }
                show(taken)
            })
        })],
    );
    let mut cluster = running(&WITHDRAWING);
    while cluster.leader(FLOWS) == FLOWS[2] {
        cluster.start(FLOWS[2]);
        cluster.wait(5 * SECOND);
    }
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("buy k 1");
    cluster.wait(SECOND / 10);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.cut_links.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("buy k 1"), "Done");
    recover_and_hold(&mut cluster, &[FLOWS, UNITS]);
    assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 1);
    resume(&mut cluster);
    cluster.wait(15 * SECOND);
    assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 0, "the take still waits");
}
