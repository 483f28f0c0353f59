//! Bugs that are still open. Each test asserts what is promised, and is expected to fail with the message that it names:
//! see "Known issues" in the README. When one no longer fails, take off its `should_panic` and move it to its topic.

use becalm_node::{Cx, Flow, MILLISECOND, Program, SECOND, count_work};

use crate::cluster::{Cluster, GATE, SETS};
use crate::edits::run;
use crate::program::{pay, role, ship};
use crate::stocked;
use crate::suspension::{begin, suspended};

/// The service takes 4 s over each call, and there are many times more workflows than it has places.
#[test]
#[should_panic(expected = "keys are frozen for calls that have not begun")]
fn a_key_is_not_frozen_for_long_before_its_call_is_made() {
    let mut cluster = stocked(400);
    cluster.tune = Some(|tuning| tuning.max_calls = 40);
    run(&mut cluster, None);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    for n in 0..400 {
        cluster.send(&format!("buy k{n} 1"));
        cluster.wait(MILLISECOND);
    }
    for _ in 0..3 {
        cluster.wait(4 * SECOND);
        cluster.answer_calls();
    }
    let sealed_or_frozen =
        400 - cluster.ask("count u").trim_matches(|it: char| !it.is_numeric()).parse::<usize>().unwrap();
    let called = cluster.calls.iter().collect::<std::collections::BTreeSet<_>>().len();
    assert_eq!(sealed_or_frozen, called, "keys are frozen for calls that have not begun");
}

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

#[test]
#[should_panic(expected = "workflows go on over a minute late")]
fn suspended_workflows_go_on_within_a_minute_of_their_threshold() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30);
    run(&mut cluster, Some(&LABORIOUS));
    begin(&mut cluster, (0..400).map(|n| format!("ship k {n}")));
    assert_eq!(suspended(&cluster), 400);
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster.wait(75 * SECOND);
    assert_eq!(suspended(&cluster), 0, "workflows go on over a minute late");
}

/// The gateway reads nothing meanwhile, so all that a replica has sent it is still in that replica's memory.
#[test]
#[should_panic(expected = "a replica holds more copies of a key than its budget allows")]
fn reads_of_one_large_key_stay_within_a_replicas_budget() {
    const BUDGET: usize = 16 << 20;
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = BUDGET);
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(4 << 20))), "Done");
    cluster.quiesce();
    cluster.disconnect(&SETS, &[GATE]);
    (0..16).for_each(|_| _ = cluster.send("read k"));
    cluster.drain();
    let held = SETS.map(|node| cluster.lost.iter().filter(|it| it.0 == node).map(|it| it.2.len()).sum::<usize>());
    assert!(
        held.iter().all(|&it| it <= BUDGET),
        "a replica holds more copies of a key than its budget allows: {held:?}"
    );
}
