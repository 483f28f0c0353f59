//! A replay that is charged more than the first run was, as by a release with other costs, takes no other path.

use std::cell::Cell;

use becalm_node::*;

use crate::cluster::FLOWS;
use crate::edits::run;
use crate::program::{role, show};
use crate::stocked;

thread_local! {
    /// The step before which the flow goes over its budget.
    static FAILS_BEFORE: Cell<StepId> = const { Cell::new(StepId::MAX) };
}

static FRAGILE: Program = role(1, &[(0, 1, buy)]);

/// Takes a unit, pays, waits for the set to be readable, and commits.
fn buy(cx: Cx, event: &[u8]) -> Flow {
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
            if step == FAILS_BEFORE.get() {
                return Err(Reply { status: 422, body: Bytes::default() });
            }
            cx.perform(step, op).await;
        }
        show(Outcome::Done)
    })
}

#[test]
fn a_workflow_that_has_paid_keeps_its_holds_and_gives_no_answer_until_it_fits_again() {
    for (step, has_the_response) in [(1, false), (2, false), (1, true), (2, true), (3, true)] {
        let mut cluster = stocked(1);
        FAILS_BEFORE.set(StepId::MAX);
        run(&mut cluster, Some(&FRAGILE));
        cluster.stuck = (!has_the_response).then_some("k");
        cluster.disconnect(&FLOWS, &crate::cluster::SETS);
        assert_eq!(cluster.ask("buy k 1"), "504");

        FAILS_BEFORE.set(step);
        run(&mut cluster, Some(&FRAGILE));
        cluster.cut_links.clear();
        cluster.stuck = None;
        assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["504", "Units([0])"]);
        let status = cluster.status(cluster.leader(FLOWS));
        assert_eq!(status.awaiting_version.len() + status.errored.len(), 1, "it is reported");

        FAILS_BEFORE.set(StepId::MAX);
        run(&mut cluster, Some(&FRAGILE));
        assert_eq!([cluster.ask("buy k 1"), cluster.ask("count u")], ["Done", "Units([0])"]);
        assert!(cluster.calls.iter().all(|key| *key == cluster.calls[0]));
    }
}
