//! A merge whose key goes while it is in flight is told `Expired` only if nobody can have seen its facts.

use becalm_node::*;

use crate::cluster::*;
use crate::program::{role, show};
use crate::scripts;

const LIFETIME: Micros = 60 * SECOND;

const fn lifetime(of: Expiring) -> Lifetime {
    Lifetime { of, role: 2, seconds: |_| LIFETIME / SECOND, setting: None }
}

const USUAL: &Schema = scripts::GATEWAY.schema;
const fn tables(limit: Option<usize>) -> [Table; 2] {
    [Table { kind: TableKind::Lattice { limit }, sealed_at: Some(2), ..USUAL.tables[0] }, USUAL.tables[1]]
}

/// Workflows at `FLOWS` merge into keys whose seals and ends are decided at `UNITS`.
static ERASABLE: Schema = Schema {
    lifetimes: &[lifetime(Expiring::IdleKeys(0)), lifetime(Expiring::ErasedBytes(2))],
    tables: &tables(None),
    ..*USUAL
};
static LIMITED: Schema = Schema { tables: &tables(Some(3)), ..ERASABLE };
static EXPIRING: Schema = Schema { lifetimes: &[lifetime(Expiring::IdleKeys(0))], ..ERASABLE };
static LASTING: Schema = Schema { lifetimes: &[], ..ERASABLE };

fn merge(keys: &[u8], fact: &[u8]) -> Op {
    let writes = keys.split(|&byte| byte == b',').map(|key| (key.into(), Facts::one(fact, b"")));
    Op::Merge { table: 0, writes: writes.collect() }
}

fn commit() -> Op {
    Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }
}

fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let words = Vec::from_iter(request.target.split(' ').map(str::as_bytes));
    let key = Bytes::from(words[1]);
    let once = |role| Op::Once { role, version: 1, key: key.clone(), identity: key.clone(), event: key.clone() };
    let (step, op) = match words[0] {
        b"give" => (10, once(1)),
        b"erase" => (20, once(2)),
        b"seal" => (30, once(2)),
        // Only a request's first write waits to hear from its shard.
        b"restock-and-add" => {
            let increments = vec![Increment { key: key.clone(), identity: key.clone(), amount: 1 }];
            let flow = Box::pin(async move {
                cx.perform(1, Op::Increment { table: 1, increments }).await;
                show(cx.perform(2, merge(&key, b"b")).await)
            });
            return Ok(Routed { name: "", durable: false, flow });
        }
        _ => {
            let Part::Gateway { route } = scripts::GATEWAY.part else { unreachable!() };
            return route(cx, request);
        }
    };
    Ok(Routed { name: "", durable: true, flow: Box::pin(async move { show(cx.perform(step, op).await) }) })
}

/// Takes a unit, merges a gift into each key, and commits if that is done.
fn give(cx: Cx, event: &[u8]) -> Flow {
    let gift = merge(event, b"gift");
    Box::pin(async move {
        cx.perform(1, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        let outcome = cx.perform(2, gift).await;
        if outcome == Outcome::Done {
            cx.perform(3, commit()).await;
        }
        show(outcome)
    })
}

fn erase(cx: Cx, event: &[u8]) -> Flow {
    let erasure = Op::Erase { role: 2, key: event.into(), tables: vec![0] };
    Box::pin(async move { show(cx.perform(1, erasure).await) })
}

fn seal(cx: Cx, event: &[u8]) -> Flow {
    let seal = Op::Seal { table: 0, key: event.into() };
    Box::pin(async move {
        let sealed_value = cx.perform(1, seal).await;
        cx.perform(2, commit()).await;
        show(sealed_value)
    })
}

fn deploy(cluster: &mut Cluster, schema: &'static Schema) {
    let with_schema = |part| Some(&*Box::leak(Box::new(Program { schema, part, earlier: &[] })));
    cluster.edited_sets = with_schema(role(0, &[]).part);
    cluster.edited = with_schema(role(1, &[(10, 1, give)]).part);
    cluster.edited_units = with_schema(role(2, &[(20, 1, erase), (30, 1, seal)]).part);
    cluster.edited_gateway = with_schema(Part::Gateway { route });
    (0..=GATE).for_each(|node| cluster.start(node));
}

fn cluster_of(schema: &'static Schema) -> Cluster {
    let mut cluster = Cluster::new();
    deploy(&mut cluster, schema);
    cluster.quiesce();
    assert_eq!(cluster.ask("restock u"), "Done");
    cluster
}

/// Sends a request whose merge every replica stores. The `senders` hear nothing from those from then on.
fn merge_unheard(cluster: &mut Cluster, request: &str, senders: &[NodeId]) -> RequestId {
    let merges = |cluster: &Cluster| SETS.map(|node| cluster.figure(node, "merges"));
    let (before, id) = (merges(cluster), cluster.send(request));
    cluster.run_until(|cluster| merges(cluster).iter().zip(before).all(|(&now, before)| now > before));
    cluster.disconnect(&SETS, senders);
    id
}

/// Replaces the givers' leader, and mends the network.
fn fail_over(cluster: &mut Cluster) {
    cluster.start(cluster.leader(FLOWS));
    cluster.cut_links.clear();
    cluster.wait(5 * SECOND);
}

/// The units that are taken or held.
fn debited(cluster: &mut Cluster) -> u64 {
    scripts::STOCK - cluster.ask("count u").parse::<u64>().unwrap()
}

fn assert_left_to_an_operator(cluster: &mut Cluster) {
    for _and_after_a_replay in 0..2 {
        fail_over(cluster);
        assert_eq!(debited(cluster), 1);
        let listed = cluster.workflows(cluster.leader(FLOWS));
        assert!(matches!(listed[0].effects[..], [LastingEffect::PartialMerge(_)]), "{listed:?}");
        assert_eq!(listed[0].holds, 1);
    }
}

#[test]
fn a_gift_that_was_read_and_erased_is_debited_by_the_next_leader() {
    for (schema, request) in [&ERASABLE, &LIMITED].into_iter().flat_map(|it| [(it, "give k"), (it, "give j,k")]) {
        let cluster = &mut cluster_of(schema);
        merge_unheard(cluster, request, &FLOWS);
        assert_eq!([cluster.ask("read k"), cluster.ask("erase k")], ["open gift", "Done"]);
        fail_over(cluster);
        assert_eq!((&*cluster.ask(request), debited(cluster)), ("Done", 1));
    }
}

#[test]
fn a_gift_that_was_read_and_erased_is_debited_by_a_leader_that_had_lost_the_replies() {
    let cluster = &mut cluster_of(&ERASABLE);
    let gift = merge_unheard(cluster, "give k", &FLOWS);
    assert_eq!([cluster.ask("read k"), cluster.ask("erase k")], ["open gift", "Done"]);
    cluster.cut_links.clear();
    assert_eq!((&*cluster.answer(gift), debited(cluster)), ("Done", 1));
}

#[test]
fn a_gateway_does_not_deny_an_add_that_was_stored_and_erased() {
    for (schema, is_sealed, answer) in [(&ERASABLE, false, "Done"), (&ERASABLE, true, "Done"), (&LIMITED, false, "504")]
    {
        let cluster = &mut cluster_of(schema);
        let add = merge_unheard(cluster, "add k x", &[GATE]);
        if is_sealed {
            assert_eq!(cluster.ask("seal k"), "sealed x");
        }
        assert_eq!(cluster.ask("erase k"), "Done");
        cluster.cut_links.clear();
        assert_eq!([cluster.answer(add), cluster.ask("add k x")], [answer, "Expired"]);
    }
}

#[test]
fn a_gift_to_a_key_that_was_gone_before_is_released_however_long_its_merge_takes() {
    for request in ["give k", "give j,k"] {
        let cluster = &mut cluster_of(&ERASABLE);
        assert_eq!(cluster.ask("erase k"), "Done");
        merge_unheard(cluster, request, &FLOWS);
        cluster.wait(2 * LIFETIME);
        fail_over(cluster);
        assert_eq!((&*cluster.ask(request), debited(cluster)), ("Expired", 0));
    }
}

#[test]
fn a_gift_that_comes_too_late_to_save_its_key_is_released_even_if_the_key_is_then_erased() {
    for (schema, is_erased) in [(&EXPIRING, false), (&ERASABLE, false), (&ERASABLE, true)] {
        let cluster = &mut cluster_of(schema);
        assert_eq!(cluster.ask("add k x"), "Done");
        cluster.disconnect(&SETS, &UNITS);
        cluster.wait(2 * LIFETIME);
        // The check is answered, and nothing that follows it arrives.
        let leader = cluster.leader(FLOWS);
        cluster.disconnect(&SETS, &FLOWS);
        cluster.send("give k");
        cluster.wait(SECOND / 2);
        cluster.cut_links.clear();
        cluster.disconnect(&FLOWS, &SETS);
        SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
        cluster.wait(SECOND / 2);
        assert_eq!(cluster.workflows(leader)[0].effects.len(), 1, "the intent is logged");
        cluster.deliver_lost(SETS[0], cluster.leader(UNITS));
        cluster.wait(SECOND);
        assert_eq!(cluster.ask("read k"), "Expired");
        if is_erased {
            assert_eq!(cluster.ask("erase k"), "Done");
        }
        fail_over(cluster);
        assert_eq!((&*cluster.ask("give k"), debited(cluster)), ("Expired", 0));
    }
}

#[test]
fn a_gift_that_a_seal_left_out_is_told_so_after_the_erasure() {
    let cluster = &mut cluster_of(&ERASABLE);
    // The check is answered, and nothing that follows it arrives.
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send("give k");
    cluster.wait(SECOND / 2);
    cluster.cut_links.clear();
    cluster.disconnect(&FLOWS, &SETS);
    SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
    cluster.wait(SECOND / 2);
    assert_eq!([cluster.ask("seal k"), cluster.ask("erase k")], ["sealed ", "Done"]);
    fail_over(cluster);
    assert_eq!((&*cluster.ask("give k"), debited(cluster)), ("Sealed", 0));
}

#[test]
fn a_gift_whose_key_was_sealed_with_it_and_erased_is_done() {
    let cluster = &mut cluster_of(&ERASABLE);
    merge_unheard(cluster, "give k", &FLOWS);
    assert_eq!([cluster.ask("seal k"), cluster.ask("erase k")], ["sealed gift", "Done"]);
    fail_over(cluster);
    assert_eq!((&*cluster.ask("give k"), debited(cluster)), ("Done", 1));
}

#[test]
fn a_gift_whose_key_was_sealed_and_erased_long_ago_keeps_its_hold() {
    let cluster = &mut cluster_of(&ERASABLE);
    merge_unheard(cluster, "give k", &FLOWS);
    assert_eq!([cluster.ask("seal k"), cluster.ask("erase k")], ["sealed gift", "Done"]);
    cluster.wait(LIFETIME / 2);
    assert_left_to_an_operator(cluster);
}

#[test]
fn a_gift_that_was_in_flight_for_a_lifetime_keeps_its_hold() {
    for schema in [&EXPIRING, &ERASABLE] {
        let cluster = &mut cluster_of(schema);
        merge_unheard(cluster, "give k", &FLOWS);
        assert_eq!(cluster.ask("read k"), "open gift");
        cluster.wait(2 * LIFETIME);
        assert_eq!(cluster.ask("read k"), "Expired");
        assert_left_to_an_operator(cluster);
    }
}

/// Its journal is also what format 21 has for any merge.
#[test]
fn a_gift_that_was_sent_with_no_check_keeps_its_hold() {
    let cluster = &mut cluster_of(&LASTING);
    merge_unheard(cluster, "give k", &FLOWS);
    deploy(cluster, &ERASABLE);
    cluster.wait(5 * SECOND);
    assert_eq!([cluster.ask("read k"), cluster.ask("erase k")], ["open gift", "Done"]);
    assert_left_to_an_operator(cluster);
}

#[test]
fn an_erased_sealed_value_goes_in_time_although_a_merge_has_set_its_groups_time_back() {
    let cluster = &mut cluster_of(&ERASABLE);
    cluster.recut_into(2, 2, 1);
    let (key, behind) = (crate::partitions::key_in(cluster, 0), cluster.nodes_of(2).split_off(3));
    behind.iter().for_each(|&node| cluster.kill(node));
    cluster.wait(3 * LIFETIME);
    behind.iter().for_each(|&node| cluster.start(node));
    cluster.quiesce();
    assert_eq!(cluster.ask(&format!("add {key} secret")), "Done");
    assert_eq!(cluster.ask(&format!("seal {key}")), "sealed secret");
    cluster.recut_into(2, 1, 1);
    assert_eq!(cluster.ask(&format!("erase {key}")), "Done");
    cluster.wait(LIFETIME / 4 * 3);
    for node in cluster.nodes_of(2) {
        cluster.input_once(node, Input::Checkpoint);
        cluster.wait(SECOND);
        assert!(!cluster.data(node).store.values().any(|value| value.windows(6).any(|word| word == b"secret")));
    }
}

#[test]
fn a_merge_that_was_read_is_not_told_expired_if_a_recovery_has_forgotten_the_erasure() {
    let cluster = &mut cluster_of(&ERASABLE);
    cluster.cut_off.insert(UNITS[2]);
    cluster.wait(2 * SECOND);
    merge_unheard(cluster, "give k", &FLOWS);
    assert_eq!(["read k", "erase k"].map(|it| cluster.ask(it)), ["open gift", "Done"]);
    UNITS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.clear();
    cluster.found(UNITS[2]);
    cluster.cut_links.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("give k"), "504");
    assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), 1);
}

#[test]
fn a_stored_merge_is_not_told_expired_if_its_gateways_clock_stands_still_for_a_lifetime() {
    for (schema, coordinators) in [(&EXPIRING, false), (&EXPIRING, true), (&ERASABLE, false), (&ERASABLE, true)] {
        let cluster = &mut cluster_of(schema);
        cluster.coordinators = coordinators;
        cluster.start(GATE);
        cluster.quiesce();
        cluster.fast.insert(GATE, 3 * LIFETIME);
        let add = merge_unheard(cluster, "add k a", &[GATE]);
        cluster.pause(GATE, |cluster| {
            cluster.wait(3 * LIFETIME);
            cluster.fast.clear();
            cluster.cut_links.clear();
        });
        assert_eq!(cluster.answer(add), "504", "a merge that was stored is told that it was not");
        assert_eq!(cluster.ask("add k a"), "Expired");
    }
}

#[test]
fn a_stored_gift_is_not_told_expired_if_its_shard_is_suspended_with_its_clocks() {
    let cluster = &mut cluster_of(&EXPIRING);
    FLOWS.into_iter().for_each(|node| _ = cluster.fast.insert(node, 3 * LIFETIME));
    cluster.wait(5 * SECOND);
    merge_unheard(cluster, "give k", &FLOWS);
    let paused = FLOWS.map(|node| cluster.swap(node, None));
    cluster.wait(3 * LIFETIME);
    assert_eq!(cluster.ask("read k"), "Expired");
    cluster.fast.clear();
    cluster.cut_links.clear();
    FLOWS.into_iter().zip(paused).for_each(|(node, paused)| _ = cluster.swap(node, paused));
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), 1);
}

#[test]
fn a_stored_gift_is_not_told_expired_if_its_leaders_clock_stands_still_while_it_hears_no_peer() {
    for schema in [&EXPIRING, &ERASABLE] {
        let cluster = &mut cluster_of(schema);
        FLOWS.into_iter().for_each(|node| _ = cluster.fast.insert(node, 3 * LIFETIME));
        cluster.wait(5 * SECOND);
        merge_unheard(cluster, "give k", &FLOWS);
        // The next leader has no reading of the key's replicas, and what it sends them is delayed.
        cluster.disconnect(&FLOWS, &SETS);
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(5 * SECOND);
        let leader = cluster.leader(FLOWS);
        let peer = FLOWS.into_iter().find(|&node| node != leader).unwrap();
        let [paused_leader, paused_peer] = [leader, peer].map(|node| cluster.swap(node, None));
        FLOWS.into_iter().for_each(|node| cluster.kill(node));
        assert_eq!(cluster.ask("read k"), "open gift");
        let until = cluster.now + 3 * LIFETIME;
        cluster.run_until(|cluster| cluster.now >= until);
        assert_eq!(cluster.ask("read k"), "Expired");

        cluster.fast.remove(&leader);
        cluster.cut_links.clear();
        cluster.swap(leader, paused_leader);
        SETS.into_iter().for_each(|node| cluster.deliver_lost(leader, node));
        cluster.wait(SECOND / 5);
        assert!(cluster.status(leader).leader);
        cluster.swap(peer, paused_peer);
        cluster.wait(5 * SECOND);
        assert_eq!(cluster.ask("give k"), "504", "a merge that was stored is told that it was not");
        assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), 1);
    }
}

#[test]
fn a_gateway_with_no_recent_reading_of_a_shard_still_tells_a_merge_that_its_key_has_expired() {
    let cluster = &mut cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(3 * LIFETIME);
    assert_eq!(cluster.ask("restock-and-add k"), "Expired");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the gift waits for an operator")]
fn a_gift_ends_however_long_ago_its_key_was_sealed_and_erased() {
    let cluster = &mut cluster_of(&ERASABLE);
    merge_unheard(cluster, "give k", &FLOWS);
    assert_eq!([cluster.ask("seal k"), cluster.ask("erase k")], ["sealed gift", "Done"]);
    cluster.wait(LIFETIME / 2);
    fail_over(cluster);
    assert_eq!(cluster.ask("give k"), "Done", "the gift waits for an operator");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the gift waits for an operator")]
fn so_does_one_whose_key_an_edit_has_since_made_erasable() {
    let cluster = &mut cluster_of(&LASTING);
    merge_unheard(cluster, "give k", &FLOWS);
    deploy(cluster, &ERASABLE);
    cluster.wait(5 * SECOND);
    assert_eq!([cluster.ask("read k"), cluster.ask("erase k")], ["open gift", "Done"]);
    fail_over(cluster);
    assert_eq!(cluster.ask("give k"), "Done", "the gift waits for an operator");
}
