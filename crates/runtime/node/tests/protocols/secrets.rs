//! A service's address and its secret, of which an operator changes one or both while a call is being retried.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::program::{ROLES, role, show};

const ADDRESS: usize = 0;
const SECRET: usize = 1;
const ALL: [NodeId; 4] = [FLOWS[0], FLOWS[1], FLOWS[2], GATE];

const URL: Setting = Setting { name: "url", check: |_| Ok(()), default: None, reader: Reader::Gateway };
static SCHEMA: Schema = Schema {
    settings: &[URL, Setting { name: "key", reader: Reader::Call, ..URL }],
    services: &[ExternalService {
        name: "bank",
        secret: Some(SECRET),
        settings: &[ADDRESS],
        address: |settings| Some(settings[ADDRESS].clone()),
        called_with_holds: &[],
    }],
    ..*ROLES[1].schema
};
static GATEWAY: Program = Program { schema: &SCHEMA, part: Part::Gateway { route }, earlier: &[] };
static PAYING: Program = Program { schema: &SCHEMA, ..role(1, &[(0, 1, charge)]) };

static HOLDS: Schema =
    Schema { services: &[ExternalService { name: "bank", called_with_holds: &[0], ..OTHER }], ..SCHEMA };
static HOLDING: Program = Program { schema: &HOLDS, ..role(1, &[(0, 1, take_and_charge)]) };

const OTHER: ExternalService = ExternalService {
    name: "other",
    secret: Some(SECRET),
    settings: &[ADDRESS],
    address: |settings| Some(settings[ADDRESS].clone()),
    called_with_holds: &[],
};
static RENAMED: Schema = Schema { services: &[OTHER], ..SCHEMA };
static RENAMED_GATEWAY: Program = Program { schema: &RENAMED, ..GATEWAY };
static PAYING_OTHER: Program =
    Program { schema: &RENAMED, ..role(1, &[(0, 1, |cx, event| call("other", 1, cx, event))]) };

static BOTH: Schema = Schema { services: &[ExternalService { name: "bank", ..OTHER }, OTHER], ..SCHEMA };
static GATEWAY_OF_BOTH: Program = Program { schema: &BOTH, ..GATEWAY };
static PAYING_BOTH: Program = Program { schema: &BOTH, ..role(1, &[(0, 1, call_both)]) };

fn call_both(cx: Cx, event: &[u8]) -> Flow {
    let (first, second) = (charge(cx.clone(), event), call("other", 2, cx, event));
    Box::pin(async move { first.await.and(second.await) })
}

/// The event is the address, as the gateway has it.
fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let (key, event) = (request.target.as_bytes().into(), cx.settings()[ADDRESS].as_bytes().into());
    let once = Op::Once { role: 1, version: 1, key, identity: Bytes::default(), event };
    Ok(Routed { name: "", durable: true, flow: Box::pin(async move { show(cx.perform(0, once).await) }) })
}

fn charge(cx: Cx, event: &[u8]) -> Flow {
    call("bank", 1, cx, event)
}

fn call(service: &'static str, step: StepId, cx: Cx, event: &[u8]) -> Flow {
    let (url, bearer) = (String::from_utf8_lossy(event).into_owned(), Some(cx.settings()[SECRET].clone()));
    let call = Call {
        service,
        method: "POST",
        url,
        bearer,
        headers: Default::default(),
        content_type: "",
        body: Bytes::default(),
    };
    Box::pin(async move {
        cx.perform(step, Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |status, _| status == 200 })
            .await;
        Ok(Reply { status: 200, body: b"paid"[..].into() })
    })
}

fn take_and_charge(cx: Cx, event: &[u8]) -> Flow {
    let charge = charge(cx.clone(), event);
    Box::pin(async move {
        cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        let reply = charge.await;
        cx.perform(3, Op::Settle { holds: vec![(2, Verdict::Commit { payload: Bytes::default() })] }).await;
        reply
    })
}

pub fn restart(cluster: &mut Cluster, nodes: &[NodeId], address: &str, secret: &str) {
    cluster.settings = vec![address.into(), secret.into()];
    nodes.iter().for_each(|&node| cluster.start(node));
    cluster.wait(5 * SECOND);
}

/// A cluster in which a call to the address `old`, with this secret, has failed, and would now be answered.
fn with_a_call_under(secret: &str) -> Cluster {
    let mut cluster = Cluster::new();
    (cluster.edited, cluster.edited_gateway, cluster.stuck) = (Some(&PAYING), Some(&GATEWAY), Some(""));
    restart(&mut cluster, &ALL, "old", secret);
    assert_eq!(cluster.ask("one"), "504");
    cluster.stuck = None;
    cluster.calls.clear();
    cluster.keys_sent.clear();
    cluster
}

pub fn with_a_call_in_flight() -> Cluster {
    with_a_call_under("first")
}

/// Asks for an answer, and gives each address and key that have been sent since this was last called.
fn pay(cluster: &mut Cluster, request: &str) -> Vec<String> {
    assert_eq!(cluster.ask(request), "paid");
    cluster.keys_sent.dedup();
    std::mem::take(&mut cluster.keys_sent)
}

/// Checks that the only call is not sent, and gives what its leader says that it lacks.
fn withheld(cluster: &mut Cluster, request: &str) -> LackedKey {
    assert_eq!(cluster.ask(request), "504");
    cluster.wait(100 * SECOND);
    assert_eq!(cluster.keys_sent, [""; 0]);
    let [call] = &cluster.status(cluster.leader(FLOWS)).stuck_calls[..] else { panic!("one call is listed") };
    assert!(call.withheld);
    *call.lacks.clone().unwrap()
}

#[test]
fn a_call_takes_a_new_key_of_its_account() {
    let mut cluster = with_a_call_under("account=shop address=old key=first");
    restart(&mut cluster, &FLOWS, "old", "account=shop address=old key=second");
    assert_eq!([pay(&mut cluster, "one"), pay(&mut cluster, "two")], [["old second"]; 2]);
}

#[test]
fn a_bare_key_that_has_changed_is_withheld_until_it_is_said_to_replace_the_old_one() {
    for by_pin in [false, true] {
        let mut cluster = with_a_call_in_flight();
        restart(&mut cluster, &ALL, "old", "second");
        let LackedKey { setting, pin, has_account, .. } = withheld(&mut cluster, "one");
        assert!(setting == "key" && !has_account);
        let replaced = if by_pin { &pin } else { "first" };
        restart(&mut cluster, &FLOWS, "old", &format!("address=old key=second replaces={replaced}"));
        assert_eq!(pay(&mut cluster, "one"), ["old second"]);
    }
}

#[test]
fn naming_the_account_of_a_bare_key_holds_up_no_call_whichever_node_is_first() {
    for first in [&[GATE][..], &FLOWS] {
        let mut cluster = with_a_call_in_flight();
        restart(&mut cluster, first, "old", "account=shop address=old key=first");
        assert_eq!([pay(&mut cluster, "one"), pay(&mut cluster, "two")], [["old first"]; 2]);
    }
}

#[test]
fn old_calls_finish_under_their_account_while_new_ones_use_another() {
    for address in ["old", "new"] {
        let mut cluster = with_a_call_under("account=a address=old key=first");
        let secret = format!("account=b address={address} key=second\naccount=a address=old key=first");
        restart(&mut cluster, &ALL, address, &secret);
        assert_eq!(pay(&mut cluster, "one"), ["old first"]);
        assert_eq!(pay(&mut cluster, "two"), [format!("{address} second")]);
    }
}

#[test]
fn leaders_with_different_accounts_never_send_one_call_under_both() {
    for (first, second) in
        [("first", "second"), ("account=a address=old key=first", "account=b address=old key=second")]
    {
        let mut cluster = with_a_call_under(first);
        cluster.stuck = Some("");
        for node in ALL {
            restart(&mut cluster, &[node], "old", second);
            assert_eq!(cluster.ask("one"), "504");
        }
        assert!(cluster.keys_sent.drain(..).all(|sent| sent == "old first"));
        assert!(!withheld(&mut cluster, "one").has_account);
    }
}

#[test]
fn a_call_keeps_its_address_if_its_key_is_still_for_that() {
    let mut cluster = with_a_call_under("address=old key=first");
    restart(&mut cluster, &ALL, "new", "address=new key=first");
    assert!(withheld(&mut cluster, "one").has_account);
    restart(&mut cluster, &FLOWS, "new", "address=new address=old key=first");
    assert_eq!([pay(&mut cluster, "one"), pay(&mut cluster, "two")], [["old first"], ["new first"]]);
}

#[test]
fn a_key_is_withheld_from_the_old_address_although_its_account_has_the_old_name() {
    let mut cluster = with_a_call_under("account=shop address=old key=first");
    restart(&mut cluster, &ALL, "new", "account=shop address=new key=second");
    assert_eq!(withheld(&mut cluster, "one").origin, "old");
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
    assert_eq!(pay(&mut cluster, "one"), ["old first"]);
}

#[test]
fn an_old_secret_is_withheld_from_the_new_address_until_the_leader_has_the_new_one() {
    let mut cluster = with_a_call_in_flight();
    assert_eq!(pay(&mut cluster, "one"), ["old first"]);
    restart(&mut cluster, &[GATE], "new", "second");
    withheld(&mut cluster, "two");
    restart(&mut cluster, &FLOWS, "new", "second");
    assert_eq!(pay(&mut cluster, "two"), ["new second"]);
}

#[test]
fn a_new_providers_secret_is_withheld_from_the_old_one_when_its_address_comes_in_a_later_restart() {
    let mut cluster = with_a_call_in_flight();
    restart(&mut cluster, &FLOWS, "old", "second");
    restart(&mut cluster, &FLOWS, "new", "second");
    withheld(&mut cluster, "one");
}

#[test]
fn a_bare_key_goes_only_where_its_leader_knows_it_to_be_for_whatever_its_gateway_had() {
    let mut cluster = with_a_call_in_flight();
    assert_eq!(pay(&mut cluster, "one"), ["old first"]);
    cluster.bare_addresses.insert("bank".into(), Vec::new());
    restart(&mut cluster, &ALL, "old", "second");
    assert_eq!(cluster.status(FLOWS[0]).unpaired_secrets, ["key"]);
    withheld(&mut cluster, "two");
    cluster.bare_addresses.insert("bank".into(), vec!["new".into()]);
    restart(&mut cluster, &ALL, "new", "second");
    assert!(withheld(&mut cluster, "two").has_account && cluster.status(FLOWS[0]).unpaired_secrets.is_empty());
}

#[test]
fn a_key_for_a_host_is_withheld_from_another_providers_path_at_that_host() {
    for leaders in ["first", "address=old key=first"] {
        let mut cluster = with_a_call_in_flight();
        assert_eq!(pay(&mut cluster, "one"), ["old first"]);
        cluster.bare_addresses.insert("bank".into(), vec!["old".into()]);
        restart(&mut cluster, &FLOWS, "old", leaders);
        restart(&mut cluster, &[GATE], "old/other", "first");
        assert!(withheld(&mut cluster, "two").has_account);
        restart(&mut cluster, &FLOWS, "old", "address=old address=old/other/ key=first");
        assert_eq!(pay(&mut cluster, "two"), ["old/other first"]);
    }
}

#[test]
fn a_leader_that_has_seen_a_call_withheld_admits_no_more_that_would_be_and_goes_on_with_the_others() {
    for (changed, paired) in [(&[GATE][..], "old"), (&FLOWS, "old"), (&ALL, "elsewhere")] {
        let mut cluster = crate::stocked(9);
        (cluster.edited, cluster.edited_gateway) = (Some(&HOLDING), Some(&GATEWAY));
        restart(&mut cluster, &ALL, "old", "first");
        assert_eq!(pay(&mut cluster, "before"), ["old first"]);
        cluster.bare_addresses.insert("bank".into(), vec![paired.into()]);
        restart(&mut cluster, changed, "old", "second");
        assert_eq!(["one", "two", "three", "before"].map(|it| cluster.ask(it)), ["504", "504", "504", "paid"]);
        let leader = cluster.leader(FLOWS);
        assert_eq!(cluster.workflows(leader).len(), 0);
        assert!(cluster.status(leader).lacks_key);

        restart(&mut cluster, &ALL, "old", "account=shop address=old key=second replaces=first");
        assert_eq!(["one", "two", "three"].map(|it| cluster.ask(it)), ["paid"; 3]);
        assert!(!cluster.status(cluster.leader(FLOWS)).lacks_key);
    }
}

/// Restarts every node as a host does that has never seen another pair, and so takes this one to be right.
fn restart_unaware(cluster: &mut Cluster, address: &str, secret: &str) {
    cluster.bare_addresses.insert("bank".into(), vec![address.into()]);
    restart(cluster, &ALL, address, secret);
}

/// A cluster whose leaders have had this secret with the address `old`, and have made no call.
fn paired_under(secret: &str) -> Cluster {
    let mut cluster = Cluster::new();
    (cluster.edited, cluster.edited_gateway) = (Some(&PAYING), Some(&GATEWAY));
    restart_unaware(&mut cluster, "old", secret);
    cluster
}

#[test]
fn a_group_keeps_a_half_changed_bare_key_from_being_sent_by_a_leader_that_remembers_nothing() {
    for before in ["first", "address=old key=first"] {
        for (address, key) in [("old", "second"), ("new", "first")] {
            let mut cluster = paired_under(before);
            for _ in 0..2 {
                restart_unaware(&mut cluster, address, key);
                withheld(&mut cluster, "one");
                assert_eq!(cluster.status(cluster.leader(FLOWS)).unpaired_secrets, ["key"]);
            }
            restart_unaware(&mut cluster, address, &format!("address={address} key={key}"));
            assert_eq!(pay(&mut cluster, "one"), [format!("{address} {key}")]);
            restart_unaware(&mut cluster, address, key);
            assert_eq!(pay(&mut cluster, "two"), [format!("{address} {key}")]);
        }
    }
}

#[test]
fn a_group_keeps_a_bare_key_from_another_address_under_a_new_services_name() {
    for address in ["old", "new"] {
        let mut cluster = paired_under("first");
        (cluster.edited, cluster.edited_gateway) = (Some(&PAYING_OTHER), Some(&RENAMED_GATEWAY));
        cluster.bare_addresses.insert("other".into(), vec![address.into()]);
        restart(&mut cluster, &ALL, address, "first");
        match address {
            "old" => assert_eq!(pay(&mut cluster, "one"), ["old first"]),
            _ => assert_eq!(withheld(&mut cluster, "one").origin, "new"),
        }
    }
}

/// A newer version, which has no service, and carries the one that calls `bank`.
static NO_SERVICE: Schema = Schema { version: SCHEMA.version + 1, services: &[], ..SCHEMA };
static CARRYING: Program = Program { schema: &NO_SERVICE, earlier: &[&PAYING], ..role(1, &[]) };

#[test]
fn a_withheld_call_stays_so_when_its_service_is_only_carried() {
    let mut cluster = paired_under("first");
    restart(&mut cluster, &[GATE], "new", "first");
    withheld(&mut cluster, "one");
    cluster.edited = Some(&CARRYING);
    cluster.bare_addresses.clear();
    restart(&mut cluster, &ALL, "old", "first");
    assert_eq!(withheld(&mut cluster, "one").origin, "new");
    assert_eq!(pay(&mut cluster, "two"), ["old first"]);
}

#[test]
fn a_group_records_the_pair_of_a_service_that_only_its_gateways_serve() {
    let mut cluster = Cluster::new();
    (cluster.edited, cluster.edited_gateway) = (Some(&CARRYING), Some(&GATEWAY));
    restart_unaware(&mut cluster, "old", "first");
    assert_eq!(pay(&mut cluster, "one"), ["old first"]);
    cluster.edited = Some(&PAYING);
    restart_unaware(&mut cluster, "new", "first");
    assert_eq!(withheld(&mut cluster, "two").origin, "new");
}

#[test]
fn a_pair_that_the_group_has_recorded_overrules_a_host_that_began_with_a_wrong_one() {
    let mut cluster = paired_under("first");
    restart_unaware(&mut cluster, "new", "first");
    assert_eq!(cluster.status(cluster.leader(FLOWS)).unpaired_secrets, ["key"]);
    restart(&mut cluster, &ALL, "old", "first");
    assert_eq!(pay(&mut cluster, "one"), ["old first"]);
    assert!(FLOWS.iter().all(|&node| cluster.status(node).unpaired_secrets.is_empty()));
    restart(&mut cluster, &[GATE], "new", "first");
    withheld(&mut cluster, "two");
}

#[test]
fn the_pin_of_one_service_does_not_withhold_the_call_of_another_that_shares_its_secret() {
    let mut cluster = Cluster::new();
    (cluster.edited, cluster.edited_gateway, cluster.stuck) = (Some(&PAYING_BOTH), Some(&GATEWAY_OF_BOTH), Some(""));
    restart(&mut cluster, &ALL, "old", "account=shop address=old key=first");
    assert_eq!(cluster.ask("one"), "504");
    cluster.stuck = None;
    let mut secret = "account=store address=old key=second".to_owned();
    for _ in 0..2 {
        restart(&mut cluster, &ALL, "old", &secret);
        cluster.ask("one");
        cluster.keys_sent.clear();
        secret += &format!(" replaces={}", withheld(&mut cluster, "one").pin);
    }
    restart(&mut cluster, &ALL, "old", &secret);
    assert_eq!(pay(&mut cluster, "one"), ["old second"]);
}

#[test]
fn a_group_lets_a_bare_key_change_with_its_address_and_back() {
    let mut cluster = paired_under("first");
    for (request, address, key) in [("one", "new", "second"), ("two", "old", "first")] {
        restart_unaware(&mut cluster, address, key);
        assert_eq!(pay(&mut cluster, request), [format!("{address} {key}")]);
    }
    restart_unaware(&mut cluster, "old", "second");
    withheld(&mut cluster, "three");
}

#[test]
fn a_new_leader_that_lacks_a_calls_key_lets_no_workflow_take_its_holds() {
    let mut cluster = crate::stocked(9);
    (cluster.edited, cluster.edited_gateway) = (Some(&HOLDING), Some(&GATEWAY));
    restart(&mut cluster, &ALL, "old", "first");
    assert_eq!(pay(&mut cluster, "before"), ["old first"]);
    cluster.bare_addresses.insert("bank".into(), vec!["old".into()]);
    restart(&mut cluster, &FLOWS, "old", "second");
    cluster.ask("one");
    let holders = cluster.workflows(cluster.leader(FLOWS)).iter().filter(|it| it.holds > 0).count();
    assert_eq!(holders, 0, "a workflow whose call is withheld has taken its holds");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the request waits for a key")]
fn a_request_that_ends_before_its_call_is_answered_while_the_key_is_lacked() {
    static SELLING: Program = Program { schema: &HOLDS, ..role(1, &[(0, 1, sell)]) };
    fn sell(cx: Cx, event: &[u8]) -> Flow {
        let charge = charge(cx.clone(), event);
        Box::pin(async move {
            match cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await {
                Outcome::Done => charge.await,
                refusal => show(refusal),
            }
        })
    }
    let mut cluster = Cluster::new();
    (cluster.edited, cluster.edited_gateway) = (Some(&SELLING), Some(&GATEWAY));
    restart_unaware(&mut cluster, "old", "first");
    let sold_out = r#"Short(["u"])"#;
    assert_eq!(cluster.ask("one"), sold_out);
    restart(&mut cluster, &FLOWS, "old", "second");
    assert_eq!(cluster.ask("two"), sold_out, "the request waits for a key");
}

#[test]
fn a_group_that_has_known_no_pair_says_that_it_takes_a_bare_key_on_trust() {
    let warnings = |cluster: &Cluster| cluster.notices.iter().filter(|it| it.1.starts_with("warning: takes")).count();
    let mut cluster = paired_under("second");
    assert_eq!(warnings(&cluster), 1);
    restart_unaware(&mut cluster, "old", "second");
    assert_eq!((warnings(&cluster), warnings(&paired_under("address=old key=second"))), (1, 0));
}

#[test]
fn a_host_disputes_a_pair_that_its_held_shard_has_recorded() {
    let mut cluster = paired_under("second");
    cluster.bare_addresses.insert("bank".into(), Vec::new());
    restart(&mut cluster, &FLOWS[2..], "old", "second");
    assert!(cluster.status(FLOWS[2]).unpaired_secrets.is_empty(), "the group's record overrules it");
    crate::reconciling::recover_and_hold(&mut cluster, &[FLOWS]);
    assert_eq!(cluster.status(FLOWS[2]).unpaired_secrets, ["key"]);
}

fn found_with_no_data(cluster: &mut Cluster, kind: FoundingKind) {
    cluster.leaves_held = true;
    FLOWS.into_iter().for_each(|node| cluster.restart_with(node, Default::default()));
    cluster.wait(3 * SECOND);
    let founder = FLOWS.into_iter().find(|&node| cluster.status(node).needs_founding).unwrap();
    let after_term = (0..GATE).map(|node| cluster.status(node).highest_term).max().unwrap();
    cluster.input(founder, Input::Found { after_term, kind });
    cluster.wait(10 * SECOND);
    assert!(FLOWS.iter().all(|&node| cluster.status(node).held.is_some()));
}

fn unrecorded_secrets(cluster: &Cluster) -> [Vec<String>; 3] {
    FLOWS.map(|node| cluster.status(node).unrecorded_secrets)
}

#[test]
fn a_shard_that_was_wholly_lost_takes_no_bare_key_on_trust() {
    let mut cluster = paired_under("first");
    cluster.settings[SECRET] = "of-another-provider".into();
    found_with_no_data(&mut cluster, FoundingKind::Forced);
    for _and_after_a_restart in 0..2 {
        assert_eq!(unrecorded_secrets(&cluster), [["key"]; 3]);
        assert!(FLOWS.iter().all(|&node| cluster.status(node).unpaired_secrets.is_empty()));
        restart(&mut cluster, &ALL, "old", "of-another-provider");
    }
    restart(&mut cluster, &ALL, "old", "address=old key=first");
    assert_eq!(unrecorded_secrets(&cluster), [[""; 0]; 3]);
    crate::reconciling::resume(&mut cluster);
    assert_eq!(pay(&mut cluster, "one"), ["old first"]);
}

#[test]
fn a_bare_key_needs_no_binding_after_a_restore_or_beside_a_survivor() {
    let mut cluster = paired_under("first");
    crate::reconciling::recover_and_hold(&mut cluster, &[FLOWS]);
    assert_eq!(unrecorded_secrets(&cluster), [[""; 0]; 3]);

    // A backup may be from before the service was added.
    found_with_no_data(&mut cluster, FoundingKind::Restore);
    assert_eq!(unrecorded_secrets(&cluster), [[""; 0]; 3]);
}
