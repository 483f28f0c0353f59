//! A forced recovery from a backup may forget that an operator has resolved a call. The service does not give that answer again.

use std::collections::BTreeSet;

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, SETS};
use crate::program::{role, show};
use crate::steps_after_a_call::{recover, running};
use crate::suspension::suspended;

static DECLINABLE: Program = role(1, &[(0, 1, pay_or_release)]);

/// Seals the set and pays. It commits the seal unless the payment is declined.
fn pay_or_release(cx: Cx, event: &[u8]) -> Flow {
    let (key, url) = (Bytes::from(event), String::new());
    let call = Call {
        service: "bank",
        method: "POST",
        url,
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body: key.clone(),
    };
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key }).await;
        if !matches!(sealed_value, Outcome::SealedValue(_)) {
            return show(sealed_value);
        }
        let call = Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |status, _| status < 500 };
        if let Outcome::Response { status: 402, .. } = cx.perform(2, call).await {
            return show(Outcome::Unavailable);
        }
        cx.perform(3, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        show(sealed_value)
    })
}

pub fn decline_by_hand(cluster: &mut Cluster, StuckCall { workflow, idempotency_key, .. }: StuckCall) {
    let leader = cluster.leader(FLOWS);
    cluster.input(leader, Input::Resolve { workflow, idempotency_key, status: 402, body: Vec::new() });
}

/// Declines the stuck call. The survivor then goes back to a backup from just before, and is cut off.
pub fn decline_unknown_to_the_survivor(cluster: &mut Cluster) {
    cluster.wait(5 * SECOND);
    let (backup, call) = (cluster.data(FLOWS[2]), cluster.status(cluster.leader(FLOWS)).stuck_calls.remove(0));
    decline_by_hand(cluster, call);
    cluster.drain();
    cluster.cut_off.insert(FLOWS[2]);
    cluster.restart_with(FLOWS[2], backup);
}

/// An operator has declined a stuck payment, and the survivor has missed that. The service has received no attempt at it.
fn with_a_call_declined_by_hand() -> Cluster {
    let mut cluster = running(&DECLINABLE);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.wait(70 * SECOND);
    decline_unknown_to_the_survivor(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "Unavailable");
    (cluster.stuck, cluster.calls) = (None, Vec::new());
    cluster
}

fn charges(cluster: &Cluster) -> usize {
    BTreeSet::from_iter(&cluster.calls).len()
}

#[test]
fn a_call_that_an_operator_has_declined_is_not_made_after_another_has_paid() {
    let mut cluster = with_a_call_declined_by_hand();
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");

    // It takes no memory meanwhile, and every leader lists it, so that it can be declined again.
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(70 * SECOND);
    let call = cluster.workflows(cluster.leader(FLOWS)).remove(0).stuck_call.unwrap();
    assert!(call.expired && suspended(&cluster) == 1);
    decline_by_hand(&mut cluster, call);
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["Unavailable", "sealed a"]);
    cluster.quiesce();
    assert_eq!(charges(&cluster), 1);
}

#[test]
fn nor_is_it_made_while_another_that_may_have_paid_has_left_the_key_frozen() {
    let mut cluster = with_a_call_declined_by_hand();
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 2"), "504");
    cluster.cut_off.insert(SETS[0]);
    FLOWS[..2].iter().for_each(|&node| cluster.kill(node));
    cluster.stuck = None;
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");
}

#[test]
pub fn a_call_can_be_resolved_while_its_keys_replicas_are_away() {
    let mut cluster = with_a_call_declined_by_hand();
    cluster.cut_off.extend(SETS);
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    let call = cluster.workflows(cluster.leader(FLOWS)).remove(0).stuck_call.unwrap();
    // Its client keeps it in memory, where it is waiting for its probe.
    cluster.send("buy k 1");
    cluster.wait(SECOND / 10);
    decline_by_hand(&mut cluster, call);
    cluster.cut_off.clear();
    assert_eq!((cluster.ask("buy k 1"), charges(&cluster)), ("Unavailable".into(), 0));
    cluster.quiesce();
}

#[test]
fn a_call_that_an_operator_has_declined_does_not_pay_for_a_key_that_is_open_again() {
    let mut cluster = with_a_call_declined_by_hand();
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    let leader = cluster.leader(FLOWS);
    let listed = cluster.workflows(leader).remove(0);
    match listed.stuck_call {
        Some(call) => decline_by_hand(&mut cluster, call),
        None => cluster.end(leader, listed.workflow),
    }
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");
}

static NOTIFYING: Program = role(1, &[(0, 1, pay_or_notify)]);

/// Seals the set and pays. If the payment is declined, it releases the set and then tells another service.
fn pay_or_notify(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    let call = |body| {
        let call = Call {
            service: "bank",
            method: "POST",
            url: String::new(),
            bearer: None,
            headers: Default::default(),
            content_type: "",
            body,
        };
        Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |status, _| status < 500 }
    };
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key: key.clone() }).await;
        if let Outcome::Response { status: 402, .. } = cx.perform(2, call(key)).await {
            cx.perform(3, Op::Settle { holds: vec![(1, Verdict::Release)] }).await;
            cx.perform(4, call(b"notice"[..].into())).await;
            return show(Outcome::Unavailable);
        }
        cx.perform(5, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        show(sealed_value)
    })
}

#[test]
pub fn a_lost_hold_does_not_stop_a_call_that_follows_its_release() {
    let mut cluster = running(&NOTIFYING);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    // A trusted survivor cannot have missed a `resolve`, so it is the service that declines.
    cluster.cut_off.insert(FLOWS[2]);
    cluster.hangs = true;
    cluster.wait(70 * SECOND);
    cluster.stuck = None;
    cluster.decline_calls();
    assert_eq!(["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), ["Unavailable", "sealed a"]);
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    let call = cluster.status(cluster.leader(FLOWS)).stuck_calls.remove(0);
    assert!(call.expired);
    decline_by_hand(&mut cluster, call);
    cluster.wait(200 * SECOND);
    cluster.answer_halted_calls(200);
    assert_eq!(cluster.ask("buy k 1"), "Unavailable");
}

#[test]
pub fn a_forgotten_release_is_still_found_after_a_second_recovery_and_a_long_wait_for_the_key() {
    let mut cluster = with_a_call_declined_by_hand();
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
    cluster.cut_off.extend(SETS);
    recover(&mut cluster);
    cluster.wait(200 * SECOND);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).stuck_calls.len(), 1);
    cluster.cut_off.insert(FLOWS[2]);
    recover(&mut cluster);
    cluster.wait(100 * SECOND);
    cluster.cut_off = [SETS[0]].into();
    cluster.wait(200 * SECOND);
    assert_eq!(charges(&cluster), 1);
    let call = cluster.status(cluster.leader(FLOWS)).stuck_calls.remove(0);
    assert!(call.expired);
    decline_by_hand(&mut cluster, call);
    assert_eq!(cluster.ask("buy k 1"), "Unavailable");
    cluster.cut_off.clear();
    cluster.quiesce();
}

/// See [`crate::trusted_survivors`].
pub fn a_call_is_retried_once_its_key_can_be_reached_and_its_key_is_locked_meanwhile() {
    let mut cluster = running(&DECLINABLE);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.wait(70 * SECOND);
    cluster.cut_off.extend([FLOWS[2], SETS[0], SETS[1]]);
    recover(&mut cluster);
    (cluster.stuck, cluster.calls) = (None, Vec::new());
    cluster.wait(200 * SECOND);
    assert_eq!((cluster.ask("buy k 2"), charges(&cluster)), ("Unavailable".into(), 0));
    // A rival that had got the lock would be listed until it had reopened the key.
    assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 1, "the rival has got the lock");
    cluster.cut_off.clear();
    cluster.wait(200 * SECOND);
    assert_eq!((charges(&cluster), cluster.ask("read k")), (1, "sealed a".into()));
    cluster.quiesce();
}

#[test]
pub fn a_release_that_reached_one_replica_stops_the_call_even_if_that_is_away() {
    for (reached, is_away) in SETS.into_iter().flat_map(|node| [(node, false), (node, true)]) {
        let mut cluster = running(&DECLINABLE);
        cluster.stuck = Some("k");
        assert_eq!(cluster.ask("buy k 1"), "504");
        cluster.wait(70 * SECOND);
        cluster.cut_off.extend(SETS.into_iter().filter(|&node| node != reached));
        decline_unknown_to_the_survivor(&mut cluster);
        cluster.wait(2 * SECOND);
        FLOWS[..2].iter().for_each(|&node| cluster.kill(node));
        cluster.wait(2 * SECOND);
        cluster.cut_off = is_away.then_some(reached).into_iter().collect();
        (cluster.stuck, cluster.calls) = (None, Vec::new());
        recover(&mut cluster);
        cluster.wait(70 * SECOND);
        cluster.cut_off.clear();
        cluster.wait(70 * SECOND);
        assert_eq!(charges(&cluster), 0, "a key that is open again is paid for");
        let call = cluster.workflows(cluster.leader(FLOWS)).remove(0).stuck_call.unwrap();
        assert!(call.expired);
    }
}

/// The operator has taken the money by hand, so the service has never heard of the call's key.
#[test]
fn a_call_that_an_operator_has_resolved_as_paid_is_not_made_after_its_seal_was_committed() {
    let mut cluster = running(&DECLINABLE);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.wait(70 * SECOND);
    let pay_by_hand = |cluster: &mut Cluster| {
        let leader = cluster.leader(FLOWS);
        let call = cluster.status(leader).stuck_calls.remove(0);
        cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
        assert_eq!(cluster.ask("buy k 1"), "sealed a");
    };
    let backup = cluster.data(FLOWS[2]);
    pay_by_hand(&mut cluster);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.restart_with(FLOWS[2], backup);
    (cluster.stuck, cluster.calls) = (None, Vec::new());
    recover(&mut cluster);
    cluster.wait(100 * SECOND);
    assert!(cluster.calls.is_empty(), "the key is paid for twice");
    pay_by_hand(&mut cluster);
    cluster.quiesce();
}

/// A workflow confirms its hold only once, so a release that the lost leader had sent must not be taken after that.
#[test]
pub fn a_forgotten_release_that_arrives_late_does_not_open_a_key_that_is_being_paid_for() {
    let mut cluster = running(&DECLINABLE);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    assert_eq!(cluster.ask("buy k 1"), "504");
    let leader = cluster.leader(FLOWS);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.disconnect(&FLOWS, &SETS);
    cluster.decline_calls();
    cluster.wait(SECOND);
    recover(&mut cluster);
    assert!(cluster.lost.iter().any(|packet| packet.0 == leader));
    SETS.into_iter().for_each(|node| cluster.deliver_lost(leader, node));
    assert_eq!(cluster.ask("add k b"), "504");
}

#[test]
fn a_rival_is_told_sealed_and_not_busy_if_the_holders_commit_was_forgotten() {
    for (has_committed, expected) in [(true, "Sealed"), (false, "Busy")] {
        for wait in [SECOND, 70 * SECOND] {
            let mut cluster = running(&DECLINABLE);
            cluster.stuck = Some("k");
            assert_eq!(cluster.ask("buy k 1"), "504");
            cluster.cut_off.insert(FLOWS[2]);
            if has_committed {
                cluster.stuck = None;
                cluster.wait(70 * SECOND);
                assert_eq!(cluster.ask("read k"), "sealed a");
            }
            cluster.stuck = Some("k");
            recover(&mut cluster);
            cluster.wait(wait);
            assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 1, "the holder is back at its call");
            assert_eq!(cluster.ask("buy k 2"), expected);
        }
    }
}

#[test]
fn a_rival_is_not_told_busy_while_nobody_can_say_whether_the_key_is_sealed() {
    for (has_committed, once_reached) in [(true, "Sealed"), (false, "Busy")] {
        let mut cluster = running(&DECLINABLE);
        cluster.stuck = Some("k");
        assert_eq!(cluster.ask("buy k 1"), "504");
        cluster.cut_off.insert(FLOWS[2]);
        if has_committed {
            cluster.stuck = None;
            cluster.wait(70 * SECOND);
            assert_eq!(cluster.ask("read k"), "sealed a");
        }
        cluster.stuck = Some("k");
        cluster.cut_off.extend([SETS[0], SETS[1]]);
        recover(&mut cluster);
        cluster.wait(200 * SECOND);
        assert_eq!(cluster.ask("buy k 2"), "Unavailable");
        cluster.cut_off.clear();
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask("buy k 3"), once_reached);
    }
}
