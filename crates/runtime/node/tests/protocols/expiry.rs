//! Keys and answers expire: never early, for good, and with their names and contents deleted.
//!
//! The scripted lattice has the id 0, which no compiled state has, since tombstones use it. So no key here has 8 bytes.

use becalm_node::*;

use crate::cluster::*;
use crate::program::{role, show};
use crate::scripts;

const LIFETIME: Micros = 20 * SECOND;
/// By this age a key or an answer has gone, if its shard is well.
pub const LATEST: Micros = 2 * LIFETIME;

const fn lifetime(of: Expiring, role: RoleId) -> Lifetime {
    Lifetime { of, role, seconds: |_| LIFETIME / SECOND, setting: None }
}

static SCHEMA: Schema = Schema {
    lifetimes: &[
        lifetime(Expiring::IdleKeys(0), 1),
        lifetime(Expiring::SealedKeys(0), 1),
        lifetime(Expiring::Answers(0), 1),
        lifetime(Expiring::IdleKeys(2), 2),
    ],
    ..*scripts::GATEWAY.schema
};
pub static EXPIRING: [Program; 3] = [
    Program { schema: &SCHEMA, ..scripts::ROLES[0] },
    Program { schema: &SCHEMA, ..scripts::ROLES[1] },
    Program { schema: &SCHEMA, ..scripts::ROLES[2] },
];

fn deploy(cluster: &mut Cluster, roles: &'static [Program; 3]) {
    [cluster.edited_sets, cluster.edited, cluster.edited_units] = roles.each_ref().map(Some);
    cluster.edited_gateway = Some(&scripts::GATEWAY);
    (0..=GATE).for_each(|node| cluster.start(node));
    cluster.quiesce();
}

pub fn cluster_of(roles: &'static [Program; 3]) -> Cluster {
    let mut cluster = Cluster::new();
    deploy(&mut cluster, roles);
    cluster
}

fn checkpoint(cluster: &mut Cluster) {
    (0..GATE).for_each(|node| cluster.input_once(node, Input::Checkpoint));
    cluster.wait(SECOND);
}

/// Makes an open key, a sealed key, an ordered value and two answers, whose names all have the word `secret`.
fn fill(cluster: &mut Cluster) {
    for key in ["open", "sealed"] {
        assert_eq!(cluster.ask(&format!("add secret-{key} x")), "Done");
    }
    assert_eq!(cluster.ask("run secret-sealed 1 sC"), ":sealed x:committed");
    assert_eq!(cluster.ask("run secret-word 2 f"), ":folded <2>");
}

fn look(cluster: &mut Cluster) -> [String; 5] {
    ["read secret-open", "read secret-sealed", "hear secret-word", "run secret-sealed 1 sC", "run secret-word 2 f"]
        .map(|request| cluster.ask(request))
}

const KEPT: [&str; 5] = ["open x", "sealed x", "<2>", ":sealed x:committed", ":folded <2>"];
const GONE: [&str; 5] = ["Expired", "Expired", "Expired", "410", "410"];

fn stores_a_secret(cluster: &Cluster, node: NodeId) -> bool {
    cluster.data(node).store.keys().any(|key| key.windows(6).any(|word| word == b"secret"))
}

#[test]
fn what_expires_leaves_no_name_in_any_store_and_stays_gone_in_a_version_without_lifetimes() {
    let cluster = &mut cluster_of(&EXPIRING);
    fill(cluster);
    checkpoint(cluster);
    assert!((0..GATE).all(|node| stores_a_secret(cluster, node)));
    cluster.wait(LIFETIME - SECOND);
    assert_eq!(look(cluster), KEPT);
    cluster.wait(LATEST - LIFETIME);
    assert_eq!(look(cluster), GONE);
    for _from_the_log_and_then_from_the_store in 0..2 {
        deploy(cluster, &scripts::ROLES);
        assert_eq!(cluster.ask("add secret-open x"), "Expired");
        assert_eq!(cluster.ask("add secret-sealed y"), "Expired");
        assert_eq!(look(cluster), GONE);
        checkpoint(cluster);
        assert!(!(0..GATE).any(|node| stores_a_secret(cluster, node)));
    }
    assert_eq!(cluster.ask("run secret-open 3 sC"), ":Expired");
    assert_eq!(cluster.ask("run secret-word 4 f"), ":Expired");
}

#[test]
fn data_from_before_its_lifetime_was_declared_has_a_whole_lifetime_from_then() {
    let cluster = &mut cluster_of(&scripts::ROLES);
    fill(cluster);
    checkpoint(cluster);
    cluster.wait(LATEST);
    deploy(cluster, &EXPIRING);
    cluster.wait(LIFETIME);
    assert_eq!(look(cluster), KEPT);
    cluster.wait(LATEST);
    assert_eq!(look(cluster), GONE);
    checkpoint(cluster);
    assert!(!(0..GATE).any(|node| stores_a_secret(cluster, node)));
}

#[test]
fn a_new_fact_renews_a_key_through_a_restart_and_a_repeat_or_a_released_seal_does_not() {
    let cluster = &mut cluster_of(&EXPIRING);
    for request in ["add renewed x", "add same x"] {
        assert_eq!(cluster.ask(request), "Done");
    }
    checkpoint(cluster);
    cluster.wait(LIFETIME);
    for request in ["add renewed y", "add same x"] {
        assert_eq!(cluster.ask(request), "Done");
    }
    assert_eq!(cluster.ask("run same 1 sR"), ":sealed x:released");
    let renewed_at = cluster.now;
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(renewed_at + LIFETIME - cluster.now);
    assert_eq!([cluster.ask("read renewed"), cluster.ask("read same")], ["open xy", "Expired"]);
}

/// The key `k` is past its lifetime, and stays only because its deciding group is cut off. Then every disk is replaced.
fn replace_every_disk_under_a_due_key(cluster: &mut Cluster) {
    cluster.disconnect(&SETS, &FLOWS);
    cluster.wait(LATEST);
    for node in SETS {
        cluster.restart_with(node, Data::default());
        cluster.quiesce();
    }
    cluster.cut_links.clear();
}

#[test]
fn a_sealed_key_keeps_its_age_when_every_disk_is_replaced() {
    let cluster = &mut cluster_of(&EXPIRING);
    assert_eq!(["add k x", "run k 1 sC"].map(|it| cluster.ask(it)), ["Done", ":sealed x:committed"]);
    cluster.quiesce();
    replace_every_disk_under_a_due_key(cluster);
    cluster.wait(LIFETIME / 2 + SECOND);
    assert_eq!(cluster.ask("read k"), "Expired");
}

#[test]
fn an_open_key_lasts_a_lifetime_on_new_disks_and_their_replicas_report_the_wait() {
    let cluster = &mut cluster_of(&EXPIRING);
    let waiting = |cluster: &Cluster| SETS.map(|node| cluster.status(node).expiry_waits.len());
    assert_eq!(cluster.ask("add k x"), "Done");
    assert_eq!(waiting(cluster), [0; 3], "the first disks keep no key late");
    replace_every_disk_under_a_due_key(cluster);
    cluster.wait(LIFETIME / 2 + SECOND);
    assert_eq!((cluster.ask("read k"), waiting(cluster)), ("open x".into(), [1; 3]));
    cluster.wait(LATEST - LIFETIME / 2 - SECOND);
    assert_eq!((cluster.ask("read k"), waiting(cluster)), ("Expired".into(), [0; 3]));
}

#[test]
fn an_open_key_whose_age_an_earlier_release_adopted_begins_anew() {
    const STAMP: [u8; 2] = [0x81, 0];
    let cluster = &mut cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k x"), "Done");
    checkpoint(cluster);
    for node in SETS {
        let mut data = cluster.data(node);
        let stamped = data.store.iter_mut().filter(|(key, value)| key.ends_with(b"k") && value.starts_with(&STAMP));
        assert_eq!(stamped.map(|(_, value)| value[2..6].copy_from_slice(&(-1000i32).to_be_bytes())).count(), 1);
        cluster.restart_with(node, data);
    }
    cluster.wait(LIFETIME);
    assert_eq!(cluster.ask("read k"), "open x");
    cluster.wait(LATEST);
    assert_eq!(cluster.ask("read k"), "Expired");
}

#[test]
fn a_nomination_that_comes_after_a_new_fact_leaves_its_key_open() {
    let cluster = &mut cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k x"), "Done");
    cluster.disconnect(&SETS, &FLOWS);
    cluster.wait(LATEST);
    assert_eq!(cluster.ask("add k y"), "Done");
    cluster.cut_links.clear();
    cluster.deliver_lost(SETS[0], cluster.leader(FLOWS));
    cluster.wait(SECOND);
    assert_eq!([cluster.ask("add k z"), cluster.ask("read k")], ["Done", "open xyz"]);
}

/// The leader condemns a key, and dies when it has told only the first replica, which cannot reach the other two.
fn lone_tombstone() -> Cluster {
    let mut cluster = cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k x"), "Done");
    cluster.run_until(|cluster| FLOWS.iter().any(|&node| cluster.figure(node, "expired_keys") > 0));
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&[leader, SETS[0]], &SETS[1..]);
    cluster.wait(100 * MILLISECOND);
    assert_eq!(SETS.map(|node| cluster.figure(node, "frozen_keys")), [0, 1, 1]);
    cluster.kill(leader);
    cluster
}

fn answers_without_the_lone_tombstone() -> [String; 2] {
    let mut cluster = lone_tombstone();
    cluster.cut_off.insert(SETS[0]);
    [cluster.ask("run k 1 sC"), cluster.ask("add k y")]
}

#[test]
fn a_new_leader_finishes_an_expiry_before_it_lets_a_workflow_seal_the_key() {
    assert_eq!(answers_without_the_lone_tombstone(), [":Expired", "Expired"]);
    #[cfg(feature = "sim")]
    sim_hooks::with_planted(sim_hooks::Bug::CondemnationForgotten, || {
        assert_eq!(answers_without_the_lone_tombstone()[0], ":sealed x:committed")
    });
}

fn reads_with_and_then_without_the_lone_tombstone() -> [String; 2] {
    let mut cluster = lone_tombstone();
    [SETS[2], SETS[0]].map(|absent| {
        cluster.cut_off = FLOWS.into_iter().chain([absent]).collect();
        cluster.ask("read k")
    })
}

#[test]
fn nobody_is_told_that_a_key_is_gone_until_a_majority_has_its_tombstone() {
    assert_eq!(reads_with_and_then_without_the_lone_tombstone(), ["Expired", "Expired"]);
    #[cfg(feature = "sim")]
    sim_hooks::with_planted(sim_hooks::Bug::OneTombstoneSuffices, || {
        assert_eq!(reads_with_and_then_without_the_lone_tombstone(), ["Expired", "open x"])
    });
}

/// Its one workflow erases its key if the event ends with `!`, and otherwise answers with a secret.
static ERASING: [Program; 3] = {
    const SCHEMA: &Schema = &Schema {
        version: 2,
        lifetimes: &[lifetime(Expiring::IdleKeys(0), 1), lifetime(Expiring::ErasedBytes(1), 1)],
        ..*scripts::GATEWAY.schema
    };
    fn tell_or_erase(cx: Cx, event: &[u8]) -> Flow {
        let erases = event.ends_with(b"!");
        Box::pin(async move {
            match erases {
                true => show(cx.perform(1, Op::Erase { role: 1, key: b"k"[..].into(), tables: vec![0] }).await),
                false => Ok(Reply { status: 200, body: b"secret"[..].into() }),
            }
        })
    }
    [
        Program { schema: SCHEMA, ..scripts::ROLES[0] },
        Program { schema: SCHEMA, ..role(1, &[(0, 1, tell_or_erase)]) },
        Program { schema: SCHEMA, ..scripts::ROLES[2] },
    ]
};
/// It serves a version with no `erase`, and carries one that has it.
static ROLLED_BACK: [Program; 3] = [
    Program { earlier: &[&ERASING[0]], ..scripts::ROLES[0] },
    Program { earlier: &[&ERASING[1]], ..scripts::ROLES[1] },
    Program { earlier: &[&ERASING[2]], ..scripts::ROLES[2] },
];

#[test]
fn an_erasure_is_finished_after_a_rollback_to_a_version_that_has_none() {
    let cluster = &mut cluster_of(&ERASING);
    let keepers = |cluster: &mut Cluster| {
        checkpoint(cluster);
        let has_it = |node| cluster.data(node).store.values().any(|it| it.windows(6).any(|word| word == b"secret"));
        (0..GATE).filter(|&node| has_it(node)).count()
    };
    assert_eq!(cluster.ask("run k 1"), "secret");
    assert_eq!(keepers(cluster), 3);
    assert_eq!(cluster.ask("run k 2 !"), "Done");
    deploy(cluster, &ROLLED_BACK);
    cluster.wait(LIFETIME / 2);
    assert_eq!((keepers(cluster), &*cluster.ask("run k 1")), (0, "410"));
}

#[test]
fn the_nodes_that_can_have_erased_bytes_go_on_purging_after_a_rollback() {
    let within = |role| Lifetimes::new(&ROLLED_BACK[0], None, &[vec![], vec![]]).erased_within(|it| it == role);
    assert_eq!([0, 1, 2].map(within), [Some(LIFETIME); 3]);
}

#[test]
fn the_answers_of_a_retired_request_go_only_if_they_had_a_lifetime() {
    const fn retired(earlier: &'static [&'static Program]) -> [Program; 3] {
        let flows = Program { part: role(1, &[]).part, earlier, ..scripts::ROLES[1] };
        [Program { ..scripts::ROLES[0] }, flows, Program { ..scripts::ROLES[2] }]
    }
    static CARRIED: [Program; 3] = retired(&[&EXPIRING[1]]);
    static DROPPED: [Program; 3] = retired(&[]);
    let is_kept = |before, after, time| {
        let cluster = &mut cluster_of(before);
        assert_eq!(cluster.ask("run secret 1 i"), ":added");
        deploy(cluster, after);
        cluster.wait(time);
        checkpoint(cluster);
        (0..GATE).any(|node| stores_a_secret(cluster, node))
    };
    assert!(is_kept(&EXPIRING, &CARRIED, LIFETIME * 3 / 4), "a rollback would need the answer");
    let ends = [(&EXPIRING, &CARRIED, LATEST), (&EXPIRING, &DROPPED, LATEST), (&scripts::ROLES, &DROPPED, LATEST)];
    assert_eq!(ends.map(|(before, after, time)| is_kept(before, after, time)), [false, false, true]);
}

#[test]
fn a_fact_that_raced_with_a_seal_renews_its_key_when_a_majority_gets_it() {
    assert_a_fact_that_raced_renews_its_key(|_| {});
}

#[test]
fn a_new_disk_that_adopts_the_one_early_age_makes_no_majority() {
    assert_a_fact_that_raced_renews_its_key(|cluster| cluster.restart_with(SETS[2], Data::default()));
}

#[test]
fn two_disks_that_are_replaced_in_turn_take_no_early_age() {
    assert_a_fact_that_raced_renews_its_key(|cluster| {
        let began = cluster.now;
        for node in [SETS[1], SETS[2]] {
            cluster.restart_with(node, Data::default());
            cluster.run_until(|it| it.status(node).ready);
        }
        assert!(cluster.now < began + 2 * SECOND, "the read would come after the lifetime");
    });
}

fn assert_a_fact_that_raced_renews_its_key(afterwards: fn(&mut Cluster)) {
    let cluster = &mut cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k a"), "Done");
    // The check passes, and then only one replica gets the fact, and only the others the fence.
    cluster.disconnect(&SETS, &SETS);
    let (merges, add) = (cluster.figure(SETS[0], "merges"), cluster.send_checked("add k b"));
    cluster.disconnect(&[GATE], &SETS[1..]);
    assert_eq!(cluster.answer(add), "504");
    assert!(cluster.figure(SETS[0], "merges") > merges);
    cluster.disconnect(&FLOWS, &SETS[..1]);
    cluster.stuck = Some("");
    assert_eq!(cluster.ask("run k 1 scR"), "504");
    cluster.cut_links.clear();
    cluster.wait(LATEST);
    cluster.stuck = None;
    while cluster.ask("run k 1 scR") == "504" {}
    assert!(cluster.ask("run k 1 scR").starts_with(":sealed a:"));
    assert_eq!(cluster.ask("add k b"), "Done");
    afterwards(cluster);
    cluster.wait(LIFETIME - 2 * SECOND);
    assert_eq!(cluster.ask("read k"), "open ab", "the key has expired early");
    cluster.wait(LATEST);
    assert_eq!(cluster.ask("read k"), "Expired");
}

#[test]
fn a_bar_stands_although_its_name_leaves_the_store() {
    let cluster = &mut cluster_of(&EXPIRING);
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.found(FLOWS[2]);
    cluster.wait(5 * SECOND);
    assert_eq!(crate::reconciling::bar(cluster, 0, "secret", "1"), Finding::Done);
    cluster.wait(LATEST);
    checkpoint(cluster);
    assert!(!FLOWS.iter().any(|&node| stores_a_secret(cluster, node)));
    assert_eq!(crate::reconciling::bar(cluster, 0, "secret", "1"), Finding::AlreadyDone);
}

#[test]
fn a_key_that_an_operator_has_marked_as_sealed_expires() {
    let cluster = &mut cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k x"), "Done");
    crate::reconciling::recover_and_hold(cluster, &[SETS, FLOWS]);
    assert_eq!(crate::reconciling::mark_sealed(cluster, "k"), Finding::Done);
    crate::reconciling::resume(cluster);
    assert_eq!(cluster.ask("add k y"), "500", "it is sealed, with no note");
    cluster.wait(LATEST);
    assert_eq!(["read k", "add k y"].map(|it| cluster.ask(it)), ["Expired"; 2]);
}

#[test]
fn a_sealed_key_expires_although_its_deciding_role_has_no_workflow_any_more() {
    static UNSEALING: [Program; 3] = [
        Program { schema: &SCHEMA, ..scripts::ROLES[0] },
        Program { schema: &SCHEMA, ..role(1, &[]) },
        Program { schema: &SCHEMA, ..scripts::ROLES[2] },
    ];
    let cluster = &mut cluster_of(&EXPIRING);
    fill(cluster);
    deploy(cluster, &UNSEALING);
    assert_eq!(cluster.ask("read secret-sealed"), "sealed x");
    cluster.wait(LATEST);
    assert_eq!(cluster.ask("read secret-sealed"), "Expired");
}

#[test]
fn an_attempt_whose_replies_are_lost_until_its_answer_has_expired_is_not_told_that_it_stored_nothing() {
    static BRIEF: Schema =
        Schema { lifetimes: &[Lifetime { seconds: |_| 1, ..lifetime(Expiring::Answers(0), 1) }], ..SCHEMA };
    static ROLES: [Program; 3] = [
        Program { ..scripts::ROLES[0] },
        Program { schema: &BRIEF, ..scripts::ROLES[1] },
        Program { ..scripts::ROLES[2] },
    ];
    let cluster = &mut cluster_of(&ROLES);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("run other 1 f"), ":folded <1>");
    cluster.disconnect(&FLOWS, &[GATE]);
    let attempt = cluster.send("run k 1 f");
    cluster.wait(8 * SECOND);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(attempt), cluster.ask("hear k"), cluster.ask("run k 1 f")], ["504", "<1>", "410"]);
}
