//! A forced recovery may forget that an operator has resolved a call. The service does not give that answer again.

use std::collections::BTreeSet;

use becalm_node::*;

use crate::cluster::FLOWS;
use crate::program::{role, show};
use crate::steps_after_a_call::{recover, running};

static DECLINABLE: Program = role(1, &[(0, 1, pay_or_release)]);

/// Seals the set and pays. It commits the seal unless the payment is declined.
fn pay_or_release(cx: Cx, event: &[u8]) -> Flow {
    let (key, url) = (Bytes::from(event), String::new());
    let call = Call { service: "bank", method: "POST", url, bearer: None, content_type: "", body: key.clone() };
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key }).await;
        let call = Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |status, _| status < 500 };
        if let Outcome::Response { status: 402, .. } = cx.perform(2, call).await {
            return show(Outcome::Unavailable);
        }
        cx.perform(3, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        show(sealed_value)
    })
}

// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "the key is paid for twice")]
fn a_call_that_an_operator_has_declined_is_not_made_after_another_has_paid() {
    let mut cluster = running(&DECLINABLE);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.wait(70 * SECOND);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.wait(5 * SECOND);
    let leader = cluster.leader(FLOWS);
    let StuckCall { workflow, idempotency_key, .. } = cluster.status(leader).stuck_calls.remove(0);
    cluster.input(leader, Input::Resolve { workflow, idempotency_key, status: 402, body: Vec::new() });
    assert_eq!(cluster.ask("buy k 1"), "Unavailable");

    // The service is back, and has received none of the attempts so far.
    (cluster.stuck, cluster.calls) = (None, Vec::new());
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    assert_eq!(BTreeSet::from_iter(&cluster.calls).len(), 1, "the key is paid for twice");
}
