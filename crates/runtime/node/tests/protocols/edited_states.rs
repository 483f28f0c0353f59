//! Replicas that restart with a new rule, or with a higher limit, and gateways whose budget an edit has raised.

use becalm_node::{Edition, Part, Program, Reply, Routed, SECOND, Schema, Table, TableKind};

use crate::cluster::{Cluster, GATE, SETS};
use crate::deltas::WATCHED_SETS;
use crate::program::{GATEWAY, ROLES, SCHEMA};
use crate::reservations::{with_a_refused_reservation, with_the_last_place_reserved};
use crate::rule_sweeps::{KEYS, TARGET, always_checkpointed, consequences, derive, two_shards};

static UNWATCHED: Program = Program { part: ROLES[0].part, ..WATCHED_SETS };
static WATCHED: Program = Program {
    schema: &Schema { edition: Edition { rules: 1, ..Edition::NONE }, ..*WATCHED_SETS.schema },
    ..WATCHED_SETS
};

#[test]
fn a_rule_runs_on_the_keys_that_were_checkpointed_while_it_was_not_served() {
    let mut cluster = two_shards(always_checkpointed);
    let restart = |cluster: &mut Cluster, program| {
        cluster.edited_sets = Some(program);
        [SETS, TARGET].concat().into_iter().for_each(|node| cluster.start(node));
        cluster.wait(10 * SECOND);
    };
    restart(&mut cluster, &WATCHED);
    restart(&mut cluster, &UNWATCHED);
    derive(&mut cluster, 0);
    cluster.quiesce();
    assert_eq!(consequences(&mut cluster), 0);
    restart(&mut cluster, &WATCHED);
    assert_eq!(consequences(&mut cluster), KEYS);
}

static ROOMY: Schema = Schema {
    tables: &[
        Table { kind: TableKind::Lattice { limit: Some(5) }, ..SCHEMA.tables[0] },
        SCHEMA.tables[1],
        SCHEMA.tables[2],
    ],
    ..SCHEMA
};
pub static ROOMY_SETS: Program = Program { schema: &ROOMY, ..ROLES[0] };
static ROOMY_GATEWAY: Program = Program { schema: &ROOMY, ..GATEWAY };

#[test]
pub fn a_late_copy_of_a_merge_that_was_told_full_is_refused_under_a_raised_limit() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.disconnect(&[GATE], &SETS);
    let add = cluster.send_checked("add k z");
    cluster.wait(SECOND / 100);
    let copies = std::mem::take(&mut cluster.lost);
    cluster.cut_links.clear();
    assert!(!copies.is_empty() && cluster.answer(add) == "Full");

    cluster.edited_sets = Some(&ROOMY_SETS);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.deliver_again(copies);
    cluster.edited_gateway = Some(&ROOMY_GATEWAY);
    cluster.start(GATE);
    assert_eq!([cluster.ask("add k d"), cluster.ask("read k")], ["Done", "open abcd"]);
}

fn raise_the_limit(cluster: &mut Cluster) {
    (cluster.edited_sets, cluster.edited_gateway) = (Some(&ROOMY_SETS), Some(&ROOMY_GATEWAY));
    SETS.into_iter().chain([GATE]).for_each(|node| cluster.start(node));
    cluster.wait(2 * SECOND);
}

#[test]
fn a_reservation_that_was_refused_neither_takes_a_place_nor_is_promoted_under_a_raised_limit() {
    for holder in SETS {
        let mut cluster = with_a_refused_reservation(holder);
        cluster.cut_links.clear();
        raise_the_limit(&mut cluster);
        assert_eq!(["add k d", "add k e", "read k"].map(|it| cluster.ask(it)), ["Done", "Done", "open abcde"]);
    }
}

#[test]
fn a_reservation_that_was_granted_outlasts_a_raised_limit_although_the_key_fills() {
    let mut cluster = with_the_last_place_reserved(Cluster::new());
    raise_the_limit(&mut cluster);
    assert_eq!(cluster.ask("add k c,d"), "Done");
    cluster.ask("add k e");
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("pay k 1"), "Done");
    assert!(cluster.ask("read k").ends_with("paid"));
}

static OVER_BUDGET: Program = Program {
    part: Part::Gateway {
        route: |_, _| Ok(Routed { name: "", durable: true, flow: Box::pin(async { Err(Reply::over_budget()) }) }),
    },
    ..GATEWAY
};
static WITH_THE_SAME_BUDGET: Program =
    Program { schema: &Schema { version: 2, ..SCHEMA }, earlier: &[&OVER_BUDGET], ..OVER_BUDGET };
static WITH_A_LARGER_BUDGET: Program = Program {
    schema: &Schema { version: 2, edition: Edition { budget_factor: 3, ..Edition::NONE }, ..SCHEMA },
    ..WITH_THE_SAME_BUDGET
};

#[test]
fn a_request_is_not_refused_for_its_cost_while_a_newer_version_may_have_afforded_it() {
    let cases =
        [(&WITH_A_LARGER_BUDGET, 1, "503"), (&WITH_A_LARGER_BUDGET, 2, "422"), (&WITH_THE_SAME_BUDGET, 1, "422")];
    for (program, served, status) in cases {
        let mut cluster = Cluster::new();
        (cluster.edited_gateway, cluster.served) = (Some(program), Some(served));
        cluster.start(GATE);
        assert_eq!(cluster.ask("pay k 1"), status);
    }
}
