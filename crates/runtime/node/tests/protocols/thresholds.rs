//! How soon a suspended workflow goes on once its threshold is reached, if no client asks for it.

use becalm_node::{Cx, Flow, Program, SECOND, count_work};

use crate::cluster::Cluster;
use crate::edits::run;
use crate::program::{pay, role, ship};
use crate::suspension::{begin, suspended};

/// Its `ship` does some work before it waits.
static LABORIOUS: Program = role(1, &[(10, 1, laborious_ship), (20, 1, pay)]);

fn laborious_ship(cx: Cx, event: &[u8]) -> Flow {
    let shipped = ship(cx.clone(), event);
    Box::pin(async move {
        count_work(7 << 20);
        cx.may_hold(7 << 20);
        shipped.await
    })
}

/// So many workflows wait for one key, which is then given what they wait for.
fn paid_for(workflows: u64) -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30);
    run(&mut cluster, Some(&LABORIOUS));
    begin(&mut cluster, (0..workflows).map(|n| format!("ship k {n}")));
    assert_eq!(suspended(&cluster), workflows);
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster
}

#[test]
fn suspended_workflows_go_on_within_a_minute_of_their_threshold() {
    let mut cluster = paid_for(400);
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 0, "workflows go on over a minute late");
}

// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "workflows go on over a minute late")]
fn however_many_workflows_wait_they_go_on_within_a_minute_of_their_threshold() {
    let mut cluster = paid_for(2000);
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 0, "workflows go on over a minute late");
}
