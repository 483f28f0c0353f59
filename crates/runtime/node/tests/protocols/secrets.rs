//! A service's address and its secret, of which an operator changes one or both while a call is being retried.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::program::{ROLES, role, show};

const ADDRESS: usize = 0;
const SECRET: usize = 1;

static SCHEMA: Schema = Schema {
    authorized_services: &[AuthorizedService {
        name: "bank",
        secret: SECRET,
        base_address: |settings| Some(BaseAddress::Whole(settings[ADDRESS].clone())),
    }],
    ..*ROLES[1].schema
};
static GATEWAY: Program = Program { schema: &SCHEMA, part: Part::Gateway { route }, earlier: &[] };
static PAYING: Program = Program { schema: &SCHEMA, ..role(1, &[(0, 1, charge)]) };

/// The event is the address, as the gateway has it.
fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let (key, event) = (request.target.as_bytes().into(), cx.settings()[ADDRESS].as_bytes().into());
    let once = Op::Once { role: 1, version: 1, key, identity: Bytes::default(), event };
    Ok(Routed { durable: true, flow: Box::pin(async move { show(cx.perform(0, once).await) }) })
}

/// Answers with the address and the secret of its call.
fn charge(cx: Cx, event: &[u8]) -> Flow {
    let (url, secret) = (String::from_utf8_lossy(event).into_owned(), cx.settings()[SECRET].clone());
    let body = Bytes::from(format!("{url} {secret}").into_bytes());
    let call =
        Call { service: "bank", method: "POST", url, bearer: Some(secret), content_type: "", body: body.clone() };
    Box::pin(async move {
        cx.perform(1, Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |status, _| status == 200 })
            .await;
        Ok(Reply { status: 200, body })
    })
}

pub fn restart(cluster: &mut Cluster, nodes: &[NodeId], address: &str, secret: &str) {
    cluster.settings = vec![address.into(), secret.into()];
    nodes.iter().for_each(|&node| cluster.start(node));
    cluster.wait(5 * SECOND);
}

/// A cluster in which a call to the address `old`, with the secret `first`, has failed, and would now be answered.
pub fn with_a_call_in_flight() -> Cluster {
    let mut cluster = Cluster::new();
    (cluster.edited, cluster.edited_gateway, cluster.stuck) = (Some(&PAYING), Some(&GATEWAY), Some(""));
    restart(&mut cluster, &[FLOWS[0], FLOWS[1], FLOWS[2], GATE], "old", "first");
    assert_eq!(cluster.ask("one"), "504");
    cluster.stuck = None;
    cluster.calls.clear();
    cluster
}

#[test]
fn a_call_takes_a_new_secret_to_the_same_address() {
    let mut cluster = with_a_call_in_flight();
    restart(&mut cluster, &FLOWS, "old", "second");
    assert_eq!([cluster.ask("one"), cluster.ask("two")], ["old second"; 2]);
}

#[test]
fn a_call_keeps_its_address_while_the_secret_is_the_same() {
    let mut cluster = with_a_call_in_flight();
    restart(&mut cluster, &FLOWS, "new", "first");
    assert_eq!([cluster.ask("one"), cluster.ask("two")], ["old first"; 2]);
}

#[test]
fn a_new_secret_is_withheld_from_the_old_address_and_the_call_is_listed() {
    let mut cluster = with_a_call_in_flight();
    restart(&mut cluster, &FLOWS, "new", "second");
    assert_eq!([cluster.ask("one"), cluster.ask("admitted from the old gateway")], ["504"; 2]);
    cluster.wait(100 * SECOND);
    assert!(cluster.calls.is_empty());
    let leader = cluster.leader(FLOWS);
    let mut stuck = cluster.status(leader).stuck_calls;
    assert!(stuck.len() == 2 && stuck.iter().all(|call| call.withheld));

    let second = stuck.remove(1);
    cluster.resolve_by_hand(leader, second.workflow, second.idempotency_key);
    assert_ne!(cluster.ask("admitted from the old gateway"), "504");
    restart(&mut cluster, &FLOWS, "new", "first");
    assert_eq!(cluster.ask("one"), "old first");
}

#[test]
fn an_old_secret_is_withheld_from_the_new_address_until_the_leader_has_the_new_one() {
    let mut cluster = with_a_call_in_flight();
    restart(&mut cluster, &[GATE], "new", "second");
    assert_eq!(cluster.ask("two"), "504");
    restart(&mut cluster, &FLOWS, "new", "second");
    assert_eq!(cluster.ask("two"), "new second");
}

// Expected to fail: see "Known issues" in the README. Until the second restart, this is the same as the first test.
#[test]
#[should_panic(expected = "the old provider was sent the new one's secret")]
fn a_new_providers_secret_is_withheld_from_the_old_one_when_its_address_comes_in_a_later_restart() {
    let mut cluster = with_a_call_in_flight();
    restart(&mut cluster, &FLOWS, "old", "second");
    restart(&mut cluster, &FLOWS, "new", "second");
    assert_ne!(cluster.ask("one"), "old second", "the old provider was sent the new one's secret");
}
