//! Erased bytes go, or are reported, though no leader and no process lasts for long.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::early_answers::restart;
use crate::expiry::cluster_of;
use crate::program::{role, show};
use crate::scripts;

const WITHIN: Micros = 400 * SECOND;

static SCHEMA: Schema = Schema {
    lifetimes: &[
        Lifetime { of: Expiring::ErasedBytes(1), role: 1, seconds: |_| WITHIN / SECOND, setting: None },
        Lifetime { of: Expiring::IdleKeys(0), role: 1, seconds: |_| WITHIN / SECOND, setting: None },
    ],
    ..*scripts::GATEWAY.schema
};
static ROLES: [Program; 3] = [
    Program { schema: &SCHEMA, ..scripts::ROLES[0] },
    Program { schema: &SCHEMA, ..role(1, &[(0, 1, run)]) },
    Program { schema: &SCHEMA, ..scripts::ROLES[2] },
];

/// The event is `run KEY IDENTITY WORD`. The word is `!` to erase the key, `.` to answer, or else a key to read before a call.
fn run(cx: Cx, event: &[u8]) -> Flow {
    let words = Vec::from_iter(event.split(|&it| it == b' ').map(Bytes::from));
    Box::pin(async move {
        match &words[3][..] {
            b"." => show(Outcome::Done),
            b"!" => show(cx.perform(1, Op::Erase { role: 1, key: words[1].clone(), tables: vec![0] }).await),
            _ => {
                cx.perform(9, Op::Read { table: 0, keys: vec![words[3].clone()], may_give_up: false }).await;
                let Part::Role { workflows: [(.., follow)], .. } = scripts::ROLES[1].part else { unreachable!() };
                follow(cx, b"run k 1 ec").await
            }
        }
    })
}

fn overdue(cluster: &Cluster) -> Vec<String> {
    let replicas = cluster.nodes_of(1).into_iter();
    replicas.flat_map(|node| cluster.status(node).overdue_copies).collect()
}

fn restart_until(cluster: &mut Cluster, end: Micros, every: Micros) {
    while cluster.now < end {
        cluster.wait(every);
        cluster.history.clear();
        restart(cluster);
    }
}

fn stores_a_secret(cluster: &mut Cluster, node: NodeId) -> bool {
    cluster.input_once(node, Input::Checkpoint);
    cluster.wait(SECOND);
    cluster.data(node).store.keys().any(|key| key.windows(6).any(|word| word == b"secret"))
}

#[test]
fn every_leader_names_a_journal_from_half_of_the_time_after_its_erasure_through_a_split() {
    let cluster = &mut cluster_of(&ROLES);
    cluster.stuck = Some("");
    assert_eq!(
        ["add read a", "run a 1 read", "run own 1 unused"].map(|it| cluster.ask(it)),
        ["Done", "early", "early"]
    );
    assert_eq!(["run read 2 !", "run own 2 !"].map(|it| cluster.ask(it)), ["Done"; 2]);
    let erased_at = cluster.now;
    restart_until(cluster, erased_at + WITHIN / 2 - 15 * SECOND, 10 * SECOND);
    assert_eq!(overdue(cluster), [""; 0]);
    restart_until(cluster, erased_at + WITHIN / 2 + 5 * SECOND, 10 * SECOND);
    assert_eq!(overdue(cluster).len(), 2);
    cluster.recut_into(1, 2, 1);
    cluster.wait(5 * SECOND);
    assert_eq!(overdue(cluster).iter().filter(|it| it.contains("journal")).count(), 2);
}

#[test]
fn leaders_that_each_take_one_step_of_the_sweep_delete_every_erased_answer_in_one_round() {
    let cluster = &mut cluster_of(&ROLES);
    for key in 0..200 {
        assert_eq!([format!("run k{key} secret ."), format!("run k{key} 2 !")].map(|it| cluster.ask(&it)), ["Done"; 2]);
    }
    // A step covers a quarter of the hashes, or ends with the last. Each leader takes one at once.
    (0..5).for_each(|_| _ = restart(cluster));
    assert!(!FLOWS.into_iter().any(|node| stores_a_secret(cluster, node)));
}

#[test]
fn a_sweep_that_is_behind_is_reported_by_every_leader() {
    let cluster = &mut cluster_of(&ROLES);
    cluster.wait(5 * SECOND);
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Default::default()));
    cluster.leaves_held = true;
    cluster.found(FLOWS[2]);
    cluster.wait(10 * SECOND);
    restart_until(cluster, cluster.now + WITHIN / 2, 30 * SECOND);
    assert_eq!(overdue(cluster), ["stored answers, whose sweep is behind"]);
    cluster.leaves_held = false;
    cluster.wait(5 * SECOND);
    assert_eq!(overdue(cluster), [""; 0]);
}

#[test]
fn the_sweep_of_a_replica_goes_on_after_a_restart_from_where_it_was() {
    let cluster = &mut cluster_of(&ROLES);
    (0..200).for_each(|key| assert_eq!(cluster.ask(&format!("add secret-key-{key} a")), "Done"));
    cluster.wait(WITHIN - 10 * SECOND);
    // The three replicas are a third of a round apart, and a round takes half of the lifetime.
    for _ in 0..3 {
        cluster.wait(WITHIN / 16);
        (0..GATE).for_each(|node| cluster.input_once(node, Input::Checkpoint));
        cluster.wait(SECOND);
        SETS.into_iter().for_each(|node| cluster.start(node));
    }
    cluster.wait(10 * SECOND);
    assert!(!SETS.into_iter().any(|node| stores_a_secret(cluster, node)));
}
