//! Where formats 20 and 21 had other tags, a merge first reads its key, and values are compared as the program says.

use std::rc::Rc;

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::deltas::{GATEWAY_WITHOUT_A_LIMIT, WATCHED_SETS};
use crate::edits::run;
use crate::program::{GATEWAY, ROLES, SCHEMA, role, show};
use crate::stocked;

static COPIED_SETS: Program = Program {
    part: Part::Role {
        role: 0,
        route: |_, _| unreachable!("it is no front"),
        workflows: &[],
        folds: &[],
        rules: &[Rule {
            table: 0,
            target: 0,
            inputs: || vec![RuleInput { prefix: b"a"[..].into(), distributes: true }],
            derive: mark,
        }],
    },
    ..WATCHED_SETS
};
static UNREAD: Program = role(1, &[(0, 1, merge_and_wait::<false>)]);
static READ: Program = role(1, &[(0, 1, merge_and_wait::<true>)]);

/// For each element that begins with `a`, puts `P` in the key of that name; or `F`, if that key has `O`.
fn mark(_: &Settings, _: &[u8], facts: &Facts, _: RuleSlice) -> (Vec<Derived>, RuleProgress) {
    let retag = |stored: &Facts| Facts::one(if stored.iter().any(|it| it.0 == b"O") { b"F" } else { b"P" }, b"");
    let write =
        |key: &[u8]| Derived { table: 0, key: key.into(), facts: Facts::one(b"P", b""), retag: Some(Rc::new(retag)) };
    (facts.iter().map(|fact| fact.0).filter(|path| path[0] == b'a').map(write).collect(), RuleProgress::default())
}

#[test]
fn a_rule_sends_the_form_that_each_key_needs_although_one_replica_lacks_the_old_fact() {
    let mut cluster = Cluster::new();
    (cluster.edited_sets, cluster.edited_gateway) = (Some(&COPIED_SETS), Some(&GATEWAY_WITHOUT_A_LIMIT));
    [GATE].into_iter().chain(SETS).for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.kill(SETS[0]);
    assert_eq!(cluster.ask("add a1 O"), "Done");
    cluster.start(SETS[0]);
    assert_eq!(cluster.ask("add k a1,a2"), "Done");
    cluster.quiesce();
    assert_eq!(["read a1", "read a2"].map(|it| cluster.ask(it)), ["open FO", "open P"]);
    assert_eq!(SETS.map(|node| cluster.figure(node, "rule_bytes")), [0; 3]);
}

/// Merges `m` into its key, and then waits until the key `later` has something.
fn merge_and_wait<const READS_FIRST: bool>(cx: Cx, event: &[u8]) -> Flow {
    let (key, wait) = (Bytes::from(event), crate::program::ship(cx.clone(), b"later"));
    Box::pin(async move {
        if READS_FIRST {
            cx.perform(7, Op::Read { table: 0, keys: vec![key.clone()], may_give_up: false }).await;
        }
        let merged = cx.perform(7, Op::Merge { table: 0, writes: vec![(key, Facts::one(b"m", b""))] }).await;
        wait.await?;
        show(merged)
    })
}

#[test]
fn a_journal_whose_merge_made_no_read_is_replayed_by_a_flow_that_makes_one() {
    for (stored, answer) in [("a", "Done"), ("a,b,c", "Full")] {
        let mut cluster = stocked(0);
        run(&mut cluster, Some(&UNREAD));
        assert_eq!(cluster.ask(&format!("add k {stored}")), "Done");
        cluster.send("buy k 1");
        cluster.wait(SECOND);
        assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 1);
        run(&mut cluster, Some(&READ));
        assert_eq!(["add later a", "buy k 1"].map(|it| cluster.ask(it)), ["Done", answer]);
    }
}

/// The former bytes of a value are its present ones behind a `~`, which sorts above every digit.
static WITH_FORMER_BYTES: Schema = Schema {
    tables: &[
        Table {
            order: ValueOrder { present_bytes: Some(|(_, value)| value.strip_prefix(b"~").map(Vec::from)) },
            kind: TableKind::Lattice { limit: None },
            ..SCHEMA.tables[0]
        },
        SCHEMA.tables[1],
        SCHEMA.tables[2],
    ],
    ..SCHEMA
};
static ORDERED: [Program; 3] = [
    Program { schema: &WITH_FORMER_BYTES, ..ROLES[0] },
    Program { schema: &WITH_FORMER_BYTES, ..ROLES[1] },
    Program { schema: &WITH_FORMER_BYTES, ..GATEWAY },
];

/// One replica alone has `late` when the others acknowledge `acknowledged`, and then returns.
fn with_a_late_value(tune: fn(&mut Tuning), late: &str, acknowledged: &str) -> Cluster {
    let mut cluster = Cluster::tuned(tune);
    [cluster.edited_sets, cluster.edited, cluster.edited_gateway] = ORDERED.each_ref().map(Some);
    [GATE].into_iter().chain(SETS).chain(FLOWS).for_each(|node| cluster.start(node));
    cluster.quiesce();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.disconnect(&[GATE, SETS[0]], &SETS[1..]);
    cluster.send(&format!("raise k m{late}"));
    cluster.wait(3 * SECOND);
    cluster.kill(SETS[0]);
    cluster.cut_links.clear();
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.ask("read k"), "open a");
    assert_eq!(cluster.ask(&format!("raise k m{acknowledged}")), "Done");
    cluster.start(SETS[0]);
    cluster
}

#[test]
fn the_greater_value_wins_at_every_replica_whichever_has_former_bytes() {
    let tunings: [fn(&mut Tuning); 2] = [|_| {}, |tuning| tuning.large_bytes = 1];
    for (tune, (late, acknowledged, greater)) in
        tunings.into_iter().flat_map(|it| [(it, ("~5", "7", "7")), (it, ("~7", "5", "~7")), (it, ("5", "~3", "5"))])
    {
        let mut cluster = with_a_late_value(tune, late, acknowledged);
        for down in SETS {
            cluster.quiesce();
            cluster.kill(down);
            assert_eq!(cluster.ask("read k"), format!("open am{greater}"));
            cluster.start(down);
        }
    }
}

#[test]
fn a_read_compares_replicas_that_differ_by_the_order_of_their_state() {
    for (late, acknowledged) in [("~5", "7"), ("7", "~5")] {
        let mut cluster = with_a_late_value(|_| {}, late, acknowledged);
        cluster.kill(SETS[1]);
        cluster.disconnect(&SETS[..1], &SETS[2..]);
        cluster.disconnect(&SETS[2..], &SETS[..1]);
        assert_eq!(cluster.ask("read k"), "open am7");
    }
}
