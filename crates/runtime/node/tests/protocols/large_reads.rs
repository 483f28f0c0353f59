//! Reads of several keys whose facts are far larger than their values, as those of old counters are.

use std::rc::Rc;

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::program::{GATEWAY, role};

const KEYS: &str = "abcdefgh";

static COUNTING_GATEWAY: Program = Program {
    part: Part::Gateway { route: |cx, _| Ok(Routed { name: "", durable: false, flow: count(cx, b"0") }) },
    ..GATEWAY
};
static COUNTING: Program = role(1, &[(0, 1, count)]);

/// Waits until the keys have as many facts between them as the event says, and answers with their number.
fn count(cx: Cx, event: &[u8]) -> Flow {
    let wanted: usize = String::from_utf8_lossy(event).parse().unwrap();
    let read = Op::Read { table: 0, keys: KEYS.bytes().map(|key| vec![key].into()).collect(), may_give_up: false };
    Box::pin(async move {
        loop {
            cx.reduce_with(Rc::new(|facts| vec![facts.len() as u8].into()));
            let total = match cx.perform(1, read.clone()).await {
                Outcome::Reduced(keys) => keys.iter().map(|key| usize::from(key.value[0])).sum::<usize>(),
                _ => return Err(Reply { status: 422, body: Bytes::default() }),
            };
            if total >= wanted {
                return Ok(Reply { status: 200, body: total.to_string().into_bytes().into() });
            }
            cx.perform(1, Op::Poll).await;
        }
    })
}

fn with_large_keys() -> Cluster {
    let mut cluster = Cluster::new();
    KEYS.chars().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} {}", "x".repeat(3 << 19))), "Done"));
    cluster.edited = Some(&COUNTING);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster
}

#[test]
fn a_gateway_reads_keys_whose_values_are_small_however_large_their_facts() {
    let mut cluster = with_large_keys();
    cluster.edited_gateway = Some(&COUNTING_GATEWAY);
    cluster.start(GATE);
    assert_eq!(cluster.ask("count"), "8");
    assert_eq!(cluster.figure(GATE, "buffered_bytes"), 0);
}

#[test]
fn a_workflow_that_waits_on_such_keys_reads_them_again_only_when_one_changes() {
    let mut cluster = with_large_keys();
    let wait = cluster.send("buy 9 1");
    cluster.wait(2 * SECOND);
    let reads = |cluster: &Cluster| crate::cluster::SETS.map(|node| cluster.figure(node, "reads"));
    let before = reads(&cluster);
    cluster.wait(3 * SECOND);
    assert_eq!(reads(&cluster), before);
    assert_eq!([cluster.ask("add c y"), cluster.answer(wait)], ["Done", "9"]);
}
