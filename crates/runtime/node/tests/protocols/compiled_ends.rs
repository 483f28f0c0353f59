//! A request with compiled ends is admitted once, and is then closed, dropped and awaited as any other is.

use std::cell::Cell;

use becalm_node::*;

use crate::cluster::{Cluster, GATE, SETS};
use crate::program::{GATEWAY, SCHEMA, show};
use crate::stocked;

thread_local! {
    /// Whether the token of every request has expired, and how many flows the ends have given way to.
    static IS_EXPIRED: Cell<bool> = const { Cell::new(false) };
    static FLOWS_MADE: Cell<usize> = const { Cell::new(0) };
}

/// The parameters are the key and, after a space, the fact. `parse` gives up on the key `odd`, and `write` on the fact `z`.
fn parse(_: &Settings, parameters: &[u8], parsed: &mut Parsed) -> Option<()> {
    *parsed = parts_of(parameters);
    (parsed.key[..] != *b"odd").then_some(())
}

fn parts_of(parameters: &[u8]) -> Parsed {
    let mut words = parameters.split(|&byte| byte == b' ');
    Parsed { key: words.next().unwrap().into(), facts: Facts::of(words.map(|word| (word, &b""[..]))) }
}

fn flow(cx: Cx, parameters: &[u8]) -> Flow {
    FLOWS_MADE.set(FLOWS_MADE.get() + 1);
    let op = match parts_of(parameters) {
        Parsed { key, facts } if facts.is_empty() => Op::Read { table: 0, keys: vec![key], may_give_up: false },
        Parsed { key, facts } => Op::Merge { table: 0, writes: vec![(key, facts)] },
    };
    Box::pin(async move { show(cx.perform(0, op).await) })
}

static ADD: Ends =
    Ends { name: "add", step: 0, table: 0, merges: true, parse, write: |_, _, _| show(Outcome::Done).ok(), flow };
static READ: Ends = Ends {
    name: "read",
    merges: false,
    write: |_, _, facts| {
        facts.iter().all(|fact| fact.0 != b"z").then(|| show(Outcome::Facts(vec![facts.to_facts()])).unwrap())
    },
    ..ADD
};

fn admit(_: &Settings, _: Time, request: &Request, parameters: &mut Vec<u8>) -> Option<Result<&'static Ends, Reply>> {
    let (name, rest) = request.target.split_once(' ')?;
    let ends = [&ADD, &READ].into_iter().find(|ends| ends.name == name)?;
    *parameters = rest.into();
    Some(if IS_EXPIRED.get() { Err(Reply { status: 401, body: Bytes::default() }) } else { Ok(ends) })
}

static COMPILED: Program =
    Program { schema: &Schema { edition: Edition { admit, ..Edition::NONE }, ..SCHEMA }, ..GATEWAY };
/// A later version, which reads more of every request.
static NEWER: Program = Program {
    schema: &Schema {
        version: 2,
        edition: Edition { values_read: |_| Some([vec!["note"]].into()), ..Edition::NONE },
        ..SCHEMA
    },
    earlier: &[&COMPILED],
    ..GATEWAY
};

fn serving(program: &'static Program) -> Cluster {
    let mut cluster = stocked(1);
    (cluster.edited_gateway, cluster.served) = (Some(program), Some(1));
    cluster.start(GATE);
    cluster.quiesce();
    cluster
}

fn close(cluster: &mut Cluster, name: &str) {
    let mut gateway = cluster.swap(GATE, None).unwrap();
    gateway.restrain(Time(cluster.now), Restraints { closed_requests: vec![name.into()], ..Restraints::default() });
    cluster.swap(GATE, Some(gateway));
    cluster.flush(GATE);
}

#[test]
fn a_flow_is_made_only_off_the_main_line_and_asks_nothing_twice() {
    let mut cluster = serving(&COMPILED);
    for (request, answer, flows) in [
        ("add k a", "Done", 0),
        ("read k", "open a", 0),
        ("add odd a", "Done", 1),
        ("read odd", "open a", 1),
        ("add k z", "Done", 0),
        ("read k", "open az", 1),
        ("add k b", "Done", 0),
        ("add k c", "Full", 1),
        ("buy k 1", "sealed abz", 0),
        ("read k", "sealed abz", 1),
        ("add k c", "Sealed", 1),
    ] {
        assert_eq!((&*cluster.ask(request), FLOWS_MADE.take()), (answer, flows), "{request}");
    }
    let reads = |cluster: &Cluster| SETS.into_iter().map(|node| cluster.figure(node, "reads")).sum::<u64>();
    assert_eq!(cluster.ask("add j z"), "Done");
    cluster.quiesce();
    let before = reads(&cluster);
    assert_eq!((&*cluster.ask("read j"), reads(&cluster)), ("open z", before + 2));
}

#[test]
fn a_request_whose_token_expires_in_flight_still_gets_its_flows_answer() {
    let mut cluster = serving(&COMPILED);
    assert_eq!(cluster.ask("add k z"), "Done");
    let read = cluster.send("read k");
    IS_EXPIRED.set(true);
    assert_eq!([cluster.answer(read), cluster.ask("read k")], ["open z", "401"]);
}

#[test]
fn a_request_for_a_newer_version_is_refused_before_its_ends_can_merge_a_part_of_it() {
    let mut cluster = serving(&NEWER);
    assert_eq!(cluster.ask("add k a"), "503");
    assert_eq!(SETS.map(|node| cluster.figure(node, "merges")), [0; 3]);
}

#[test]
fn closing_a_route_ends_its_requests_and_refuses_none_that_was_sent() {
    let mut cluster = serving(&COMPILED);
    assert_eq!(cluster.ask("add k a"), "Done");
    let [add, read] = ["add k b", "read j"].map(|request| cluster.send(request));
    close(&mut cluster, "add");
    assert_eq!(cluster.answer_so_far(add).unwrap(), "504");
    assert_eq!([cluster.answer(read), cluster.ask("add j a"), cluster.ask("read j")], ["open ", "503", "open "]);
}

#[test]
fn a_drain_waits_for_such_a_request_until_its_client_hangs_up() {
    let mut cluster = serving(&COMPILED);
    cluster.disconnect(&SETS, &[GATE]);
    let id = cluster.send("read k");
    cluster.input(GATE, Input::Drain);
    assert!(!cluster.is_drained(GATE));
    cluster.input(GATE, Input::HungUp { id });
    assert_eq!((cluster.answer_so_far(id).unwrap(), cluster.is_drained(GATE)), ("504".to_owned(), true));
    cluster.wait(SECOND);
    assert_eq!(["rpcs_in_flight", "flow_bytes"].map(|name| cluster.figure(GATE, name)), [0; 2]);
}
