//! A replica learns of the erasures and seals that the deciding group remembers: after a forced recovery, and once a state
//! has become erasable.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS};
use crate::expiry::{EXPIRING, cluster_of};
use crate::program::{SCHEMA, role, show};
use crate::reconciling::resume;
use crate::scripts;

const SURVIVOR: NodeId = SETS[2];

const fn lifetime(of: Expiring) -> Lifetime {
    Lifetime { of, role: 1, seconds: |_| 10_000, setting: None }
}

static BEFORE: Schema = Schema { lifetimes: &[lifetime(Expiring::ErasedBytes(1))], ..*scripts::GATEWAY.schema };
static AFTER: Schema = Schema {
    lifetimes: &[lifetime(Expiring::ErasedBytes(1)), lifetime(Expiring::IdleKeys(0))],
    ..*scripts::GATEWAY.schema
};
/// Both have an erasure that names no state. The second makes the lattice erasable.
static SPARING: [Program; 3] = roles(&BEFORE);
static ERASING: [Program; 3] = roles(&AFTER);

const fn roles(schema: &'static Schema) -> [Program; 3] {
    [
        Program { schema, ..scripts::ROLES[0] },
        Program { schema, ..role(1, &[(0, 1, erase)]) },
        Program { schema, ..scripts::ROLES[2] },
    ]
}

fn erase(cx: Cx, event: &[u8]) -> Flow {
    let key = event.split(|&it| it == b' ').nth(1).unwrap().into();
    Box::pin(async move { show(cx.perform(1, Op::Erase { role: 1, key, tables: vec![] }).await) })
}

fn make_erasable(cluster: &mut Cluster, nodes: impl IntoIterator<Item = NodeId>) {
    [cluster.edited_sets, cluster.edited, cluster.edited_units] = ERASING.each_ref().map(Some);
    nodes.into_iter().for_each(|node| cluster.start(node));
}

/// The survivor has a fact of the key `old`, and never hears of the key `new`, or of what `script` does to both.
fn with_a_survivor_that_missed(roles: &'static [Program; 3], script: &str, answer: &str) -> Cluster {
    let mut cluster = cluster_of(roles);
    assert_eq!(["add old a", "add other a"].map(|it| cluster.ask(it)), ["Done"; 2]);
    cluster.wait(SECOND);
    cluster.cut_off.insert(SURVIVOR);
    assert_eq!(cluster.ask("add new a"), "Done");
    assert_eq!(["old", "new"].map(|key| cluster.ask(&format!("run {key} 1 {script}"))), [answer; 2]);
    cluster
}

fn recover(cluster: &mut Cluster) {
    SETS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.remove(&SURVIVOR);
    cluster.leaves_held = true;
    cluster.found(SURVIVOR);
    cluster.wait(3 * SECOND);
    cluster.leaves_held = false;
}

fn is_auditing(cluster: &Cluster) -> [bool; 3] {
    SETS.map(|node| cluster.status(node).audit_unfinished)
}

#[test]
fn a_forced_recovery_undoes_no_erasure_that_the_deciding_group_remembers() {
    let cluster = &mut with_a_survivor_that_missed(&ERASING, "!", "Done");
    recover(cluster);
    cluster.input_once(SURVIVOR, Input::Checkpoint);
    cluster.wait(SECOND);
    assert!(!cluster.data(SURVIVOR).store.keys().any(|key| key.ends_with(b"old")), "it stays until it is asked for");
    assert_eq!(["read old", "add new b"].map(|it| cluster.ask(it)), ["Expired"; 2]);
    assert_eq!(["read other", "add unused a"].map(|it| cluster.ask(it)), ["open a", "Done"]);
}

#[test]
fn a_key_whose_seal_was_forgotten_takes_no_new_fact() {
    static GLOBAL: Schema = Schema { edition: Edition { global_seals: &[(0, 1)], ..Edition::NONE }, ..SCHEMA };
    static AT_A_CONSTANT_KEY: [Program; 3] = [
        Program { schema: &GLOBAL, ..scripts::ROLES[0] },
        Program { schema: &GLOBAL, ..scripts::ROLES[1] },
        Program { schema: &GLOBAL, ..scripts::ROLES[2] },
    ];
    for roles in [&scripts::ROLES, &EXPIRING, &AT_A_CONSTANT_KEY] {
        let cluster = &mut with_a_survivor_that_missed(roles, "sC", ":sealed a:committed");
        recover(cluster);
        assert_eq!(["add old b", "add new b", "add old a"].map(|it| cluster.ask(it)), ["500"; 3]);
        assert_eq!(["read old", "run new 2 sC", "read other"].map(|it| cluster.ask(it)), ["500", ":Sealed", "open a"]);
        cluster.quiesce();
    }
}

#[test]
fn a_seal_with_no_note_expires() {
    let cluster = &mut with_a_survivor_that_missed(&EXPIRING, "sC", ":sealed a:committed");
    recover(cluster);
    cluster.wait(crate::expiry::LATEST);
    assert_eq!(cluster.ask("read old"), "Expired");
}

/// A workflow has sealed the empty key `k` and waits for its call. The key's shard has forgotten the fence, and is resumed.
fn with_a_forgotten_fence(script: &str, wait: Micros) -> Cluster {
    let mut cluster = cluster_of(&scripts::ROLES);
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = Some("");
    assert_eq!(cluster.ask(&format!("run k 1 {script}")), "504");
    cluster.wait(wait);
    assert_eq!(crate::suspension::suspended(&cluster), u64::from(wait > 0));
    recover(&mut cluster);
    assert_eq!(["add k a", "add other a"].map(|it| cluster.ask(it)), ["504", "Done"]);
    assert_eq!(is_auditing(&cluster), [false; 3], "the lock holds up no resumption");
    resume(&mut cluster);
    cluster
}

#[test]
fn a_key_whose_fence_was_forgotten_takes_no_add_before_its_commit_or_after_it() {
    for wait in [0, 60 * SECOND] {
        let cluster = &mut with_a_forgotten_fence("scC", wait);
        assert_eq!(["add k b", "read k"].map(|it| cluster.ask(it)), ["504", "503"]);
        SETS.into_iter().for_each(|node| cluster.start(node));
        cluster.start(cluster.leader(FLOWS));
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask("add k c"), "504");
        cluster.stuck = None;
        cluster.wait(90 * SECOND);
        assert_eq!(["run k 1 scC", "add k a"].map(|it| cluster.ask(it)), [":sealed :called:committed", "500"]);
        assert_eq!(crate::exports::under_seal_without_note(cluster, "k"), "");
    }
}

#[test]
fn a_key_whose_fence_was_forgotten_takes_no_add_after_new_disks() {
    let cluster = &mut with_a_forgotten_fence("scC", 0);
    for node in SETS {
        cluster.restart_with(node, Data::default());
        cluster.wait(10 * SECOND);
    }
    assert_eq!(["add k b", "add other b"].map(|it| cluster.ask(it)), ["504", "Done"]);
}

#[test]
fn a_key_whose_fence_was_forgotten_opens_at_its_release_and_then_needs_no_audit() {
    let cluster = &mut with_a_forgotten_fence("scR", 0);
    cluster.stuck = None;
    cluster.wait(30 * SECOND);
    cluster.cut_off.extend(FLOWS);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    assert_eq!((cluster.ask("add k b"), is_auditing(cluster)), ("Done".into(), [false; 3]));
}

#[test]
fn a_mark_on_a_locked_key_leaves_its_fence_for_the_commit() {
    for restarts in [false, true] {
        let cluster = &mut cluster_of(&scripts::ROLES);
        cluster.stuck = Some("");
        assert_eq!(["add k a", "run k 1 scC"].map(|it| cluster.ask(it)), ["Done", "504"]);
        crate::reconciling::recover_and_hold(cluster, &[SETS, FLOWS]);
        assert_eq!(crate::reconciling::mark_sealed(cluster, "k"), Finding::Done);
        SETS.into_iter().filter(|_| restarts).for_each(|node| cluster.start(node));
        cluster.wait(2 * SECOND);
        cluster.ask("read k");
        cluster.wait(10 * SECOND);
        assert_ne!(cluster.ask("read k"), "500", "the key has a seal with no note");
    }
}

#[test]
fn a_key_that_is_asked_about_during_the_audit_waits_for_its_lock() {
    let cluster = &mut cluster_of(&scripts::ROLES);
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = Some("");
    assert_eq!(cluster.ask("run k 1 scC"), "504");
    cluster.cut_off.extend(FLOWS);
    recover(cluster);
    cluster.cut_off.clear();
    assert_eq!([(); 4].map(|()| cluster.ask("add k a")), ["504"; 4]);
}

#[test]
fn a_key_that_one_group_seals_for_all_waits_for_its_lock_too() {
    static GLOBAL: Schema = Schema { edition: Edition { global_seals: &[(0, 1)], ..Edition::NONE }, ..SCHEMA };
    static ROLES: [Program; 3] = [
        Program { schema: &GLOBAL, ..scripts::ROLES[0] },
        Program { schema: &GLOBAL, ..role(1, &[(0, 1, seal_another_key)]) },
        Program { schema: &GLOBAL, ..scripts::ROLES[2] },
    ];
    fn seal_another_key(cx: Cx, _: &[u8]) -> Flow {
        Box::pin(async move {
            cx.perform(1, Op::Seal { table: 0, key: b"k"[..].into() }).await;
            cx.perform(2, crate::steps_after_a_call::call(b"k")).await;
            show(cx.perform(3, Op::Settle { holds: vec![(1, Verdict::Release)] }).await)
        })
    }
    let cluster = &mut cluster_of(&ROLES);
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("run all 1 -"), "504");
    recover(cluster);
    assert_eq!(["add k a", "add other a"].map(|it| cluster.ask(it)), ["504", "Done"]);
    cluster.stuck = None;
    cluster.wait(30 * SECOND);
    assert_eq!(cluster.ask("add k a"), "Done");
}

#[test]
fn no_key_is_served_until_its_deciding_group_has_answered_even_after_a_restart() {
    let cluster = &mut with_a_survivor_that_missed(&scripts::ROLES, "sC", ":sealed a:committed");
    cluster.cut_off.extend(FLOWS);
    recover(cluster);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    assert_eq!(["read old", "add new b"].map(|it| cluster.ask(it)), ["503", "504"]);
    assert_eq!(is_auditing(cluster), [true; 3]);
    cluster.cut_off.clear();
    cluster.wait(10 * SECOND);
    assert_eq!((is_auditing(cluster), cluster.ask("add new b")), ([false; 3], "500".into()));
}

#[test]
fn verdicts_outlast_restarts_and_new_disks_and_need_no_leader() {
    let cluster = &mut with_a_survivor_that_missed(&scripts::ROLES, "sC", ":sealed a:committed");
    recover(cluster);
    cluster.cut_off.extend(FLOWS);
    for node in SETS {
        cluster.restart_with(node, Data::default());
        cluster.wait(10 * SECOND);
        cluster.start(node);
        cluster.wait(3 * SECOND);
    }
    assert_eq!(["add new b", "add unused b"].map(|it| cluster.ask(it)), ["500", "Done"]);
}

#[test]
fn a_recovery_that_forgot_no_seal_stores_nothing_more() {
    let cluster = &mut cluster_of(&scripts::ROLES);
    assert_eq!(["add k a", "run k 1 sC"].map(|it| cluster.ask(it)), ["Done", ":sealed a:committed"]);
    cluster.quiesce();
    let digest = cluster.status(SURVIVOR).digest;
    recover(cluster);
    assert_eq!((cluster.ask("read k"), cluster.status(SURVIVOR).digest), ("sealed a".into(), digest));
}

#[test]
fn a_state_that_becomes_erasable_loses_the_keys_that_were_erased_before() {
    let cluster = &mut cluster_of(&SPARING);
    let requests = ["add used a", "add other a", "run used 1 !", "run unused 1 !"];
    assert_eq!(requests.map(|it| cluster.ask(it)), ["Done"; 4]);
    assert_eq!(cluster.ask("read used"), "open a");
    make_erasable(cluster, 0..GATE);
    cluster.wait(3 * SECOND);
    assert_eq!(["read used", "add unused a", "read other"].map(|it| cluster.ask(it)), ["Expired", "Expired", "open a"]);
}

/// Gives each erasure the marker that it had up to format 23.
fn backdate_erasures(cluster: &mut Cluster) {
    const GROUPS: u8 = 2;
    const MARKER: [u8; 3] = [0, 0, 21];
    const ERASED_IN_NAMED_STATES: u8 = 3;
    cluster.quiesce();
    FLOWS.into_iter().for_each(|node| cluster.input_once(node, Input::Checkpoint));
    cluster.wait(SECOND);
    for node in FLOWS {
        let mut data = cluster.data(node);
        let is_marker = |key: &[u8]| key[0] == GROUPS && key[5..].starts_with(&MARKER);
        let erasures = data.store.iter_mut().filter(|(key, value)| is_marker(key) && value.len() >= 9);
        assert_ne!(erasures.map(|(_, value)| *value = [&[ERASED_IN_NAMED_STATES], &value[1..9]].concat()).count(), 0);
        cluster.restart_with(node, data);
    }
}

#[test]
fn a_key_that_an_earlier_release_spared_stays_through_a_start_a_new_disk_and_a_recovery() {
    let cluster = &mut cluster_of(&SPARING);
    assert_eq!(["run k 1 !", "add k a"].map(|it| cluster.ask(it)), ["Done"; 2]);
    backdate_erasures(cluster);
    make_erasable(cluster, 0..GATE);
    cluster.wait(3 * SECOND);
    assert_eq!(["add k b", "read k"].map(|it| cluster.ask(it)), ["Done", "open ab"]);
    cluster.restart_with(SURVIVOR, Data::default());
    cluster.wait(10 * SECOND);
    recover(cluster);
    assert_eq!(cluster.ask("read k"), "open ab");
    cluster.reconcile(FLOWS[0], &[], Correction::Erase { role: 1, key: b"k"[..].into() });
    assert_eq!(cluster.ask("read k"), "Expired");
}

#[test]
fn old_erasures_are_reported_after_an_edit_that_they_miss_until_each_is_repeated_or_spared() {
    static EDITED: [Program; 3] = [
        Program { earlier: &[&SPARING[0]], ..ERASING[0] },
        Program { earlier: &[&SPARING[1]], ..ERASING[1] },
        Program { earlier: &[&SPARING[2]], ..ERASING[2] },
    ];
    let is_reported = |cluster: &mut Cluster| {
        cluster.wait(10 * SECOND);
        FLOWS.iter().any(|&node| cluster.status(node).overdue_copies.iter().any(|it| it.contains("reconcile erase")))
    };
    let erase = |cluster: &mut Cluster, key: &str| {
        cluster.reconcile(FLOWS[0], &[], Correction::Erase { role: 1, key: key.as_bytes().into() });
    };
    for is_spared in [false, true] {
        let cluster = &mut cluster_of(&SPARING);
        assert_eq!(["add j a", "add k a", "run j 1 !", "run k 1 !"].map(|it| cluster.ask(it)), ["Done"; 4]);
        backdate_erasures(cluster);
        assert!(!is_reported(cluster));
        [cluster.edited_sets, cluster.edited, cluster.edited_units] = EDITED.each_ref().map(Some);
        (0..GATE).for_each(|node| cluster.start(node));
        assert!(is_reported(cluster));
        erase(cluster, "j");
        assert!(is_reported(cluster));
        if is_spared {
            assert_eq!(sweep(cluster, |hashes| Correction::SpareOldErasures { replica: FLOWS[0], hashes }), 1);
            assert!(!is_reported(cluster));
            FLOWS.into_iter().for_each(|node| cluster.start(node));
            assert!(!is_reported(cluster));
            assert_eq!(["read j", "read k", "run k 2 !"].map(|it| cluster.ask(it)), ["Expired", "open a", "410"]);
        }
        erase(cluster, "k");
        assert!(!is_reported(cluster));
        assert_eq!(["read j", "read k"].map(|it| cluster.ask(it)), ["Expired"; 2]);
    }
}

/// Has a correction carried out for every hash, and gives how many keys that has changed.
fn sweep(cluster: &mut Cluster, ask: fn(std::ops::Range<u64>) -> Correction) -> u64 {
    let (mut hashes, mut total) = (0..END_OF_EXPORT, 0);
    while !hashes.is_empty() {
        let found = cluster.reconcile(FLOWS[0], &[], ask(hashes.clone()));
        let Finding::Swept { count, end } = found else { panic!("{found:?}") };
        (hashes.start, total) = (end, total + count);
    }
    total
}

#[test]
fn a_forced_recovery_reopens_no_key_that_has_expired() {
    let cluster = &mut cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add old a"), "Done");
    cluster.wait(SECOND);
    cluster.cut_off.insert(SURVIVOR);
    assert_eq!(cluster.ask("add new a"), "Done");
    cluster.wait(crate::expiry::LATEST);
    assert_eq!(["read old", "read new"].map(|it| cluster.ask(it)), ["Expired"; 2]);
    recover(cluster);
    assert_eq!(["read old", "add new b", "add unused a"].map(|it| cluster.ask(it)), ["Expired", "Expired", "Done"]);
}

/// The survivor has the seal of `old`, but its time stands still. It never hears of `new`.
fn with_a_survivor_that_stops_after_a_seal() -> Cluster {
    let mut cluster = cluster_of(&EXPIRING);
    assert_eq!(["add old a", "run old 1 sC"].map(|it| cluster.ask(it)), ["Done", ":sealed a:committed"]);
    cluster.wait(SECOND);
    cluster.kill(SURVIVOR);
    assert_eq!(["add new a", "run new 1 sC"].map(|it| cluster.ask(it)), ["Done", ":sealed a:committed"]);
    cluster
}

#[test]
fn a_forced_recovery_brings_back_no_sealed_key_that_has_expired() {
    let cluster = &mut with_a_survivor_that_stops_after_a_seal();
    cluster.wait(crate::expiry::LATEST);
    assert_eq!(["add late a", "run late 1 sC"].map(|it| cluster.ask(it)), ["Done", ":sealed a:committed"]);
    assert_eq!(["read old", "read new"].map(|it| cluster.ask(it)), ["Expired"; 2]);
    SETS[..2].iter().for_each(|&node| cluster.kill(node));
    cluster.start(SURVIVOR);
    recover(cluster);
    assert_eq!(["read old", "read new", "add new b"].map(|it| cluster.ask(it)), ["Expired"; 3]);
    assert_eq!(cluster.ask("read late"), "500", "a seal that has not expired stays");
}

#[test]
fn a_sealed_key_expires_only_once_its_deciding_group_has_logged_that() {
    let cluster = &mut with_a_survivor_that_stops_after_a_seal();
    cluster.disconnect(&SETS, &FLOWS);
    cluster.wait(crate::expiry::LATEST);
    assert_eq!(cluster.ask("read old"), "sealed a");
    cluster.cut_links.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("read old"), "Expired");
    SETS[..2].iter().for_each(|&node| cluster.kill(node));
    cluster.start(SURVIVOR);
    recover(cluster);
    assert_eq!(cluster.ask("read old"), "Expired", "an expired key is back");
}

/// Returns as the leader finds that the key `k` is to expire, which it has yet to commit.
fn with_a_key_about_to_expire(survivor_has_the_fence: bool) -> Cluster {
    let mut cluster = cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(SECOND);
    cluster.cut_off.extend((!survivor_has_the_fence).then_some(SURVIVOR));
    cluster.run_until(|cluster| FLOWS.iter().any(|&node| cluster.figure(node, "expired_keys") > 0));
    cluster.cut_off.insert(SURVIVOR);
    cluster
}

#[test]
fn a_recovery_reopens_no_key_whose_leader_had_yet_to_hear_that_its_tombstone_was_stored() {
    for (survivor_has_the_fence, answer) in [(false, "500"), (true, "Expired")] {
        for leader_is_lost in [false, true] {
            let cluster = &mut with_a_key_about_to_expire(survivor_has_the_fence);
            cluster.disconnect(&SETS, &FLOWS);
            cluster.wait(100 * MILLISECOND);
            assert_eq!(cluster.ask("read k"), "Expired");
            if leader_is_lost {
                cluster.start(cluster.leader(FLOWS));
            }
            cluster.cut_links.clear();
            recover(cluster);
            assert_eq!(["read k", "add k b"].map(|it| cluster.ask(it)), [answer; 2], "an expired key is back");
            assert_ne!(cluster.ask("run k 1 sC"), ":sealed a:committed");
            cluster.quiesce();
        }
    }
}

#[test]
fn a_key_that_was_sealed_in_place_of_its_expiry_is_not_deleted_by_a_later_audit() {
    let cluster = &mut with_a_key_about_to_expire(false);
    cluster.disconnect(&SETS, &FLOWS);
    cluster.wait(100 * MILLISECOND);
    cluster.start(cluster.leader(FLOWS));
    cluster.cut_links.clear();
    recover(cluster);
    // The seal has the new leader pick the expiry up, and find the key sealed by the audit.
    assert_eq!(["read k", "run k 1 sC"].map(|it| cluster.ask(it)), ["500", ":Sealed"]);
    recover(cluster);
    assert_eq!(cluster.ask("read k"), "500");
}

#[test]
fn a_fact_that_only_the_lost_seal_had_is_not_told_that_it_was_left_out() {
    let cluster = &mut with_a_survivor_that_missed(&scripts::ROLES, "sC", ":sealed a:committed");
    recover(cluster);
    assert_eq!(cluster.ask("add new a"), "500");
}

#[test]
fn an_erasure_takes_the_states_that_its_own_version_lacks() {
    let cluster = &mut cluster_of(&ERASING);
    assert_eq!(["add k a", "run k 1 !", "read k"].map(|it| cluster.ask(it)), ["Done", "Done", "Expired"]);
}

#[test]
fn a_sweep_that_is_behind_is_reported_until_it_has_made_a_round() {
    static HASTY: Schema = Schema {
        lifetimes: &[Lifetime { seconds: |_| 8, ..lifetime(Expiring::ErasedBytes(1)) }],
        ..*scripts::GATEWAY.schema
    };
    static ROLES: [Program; 3] = roles(&HASTY);
    let cluster = &mut cluster_of(&ROLES);
    let overdue_after = |cluster: &mut Cluster, span| {
        cluster.wait(span);
        FLOWS.iter().map(|&node| cluster.status(node).overdue_copies.len()).sum::<usize>()
    };
    (0..20).for_each(|_| assert_eq!(overdue_after(cluster, SECOND / 2), 0));
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.leaves_held = true;
    cluster.found(FLOWS[2]);
    assert_eq!(overdue_after(cluster, 8 * SECOND), 1);
    cluster.leaves_held = false;
    assert_eq!(overdue_after(cluster, 4 * SECOND), 0);
}

#[test]
fn an_ordered_state_that_becomes_erasable_loses_the_keys_that_were_erased_before() {
    const TABLES: &[Table] = scripts::GATEWAY.schema.tables;
    static KEEPING: Schema = Schema { tables: &[TABLES[0], TABLES[1], Table { role: 1, ..TABLES[2] }], ..BEFORE };
    static TAKING: Schema =
        Schema { lifetimes: &[lifetime(Expiring::ErasedBytes(1)), lifetime(Expiring::IdleKeys(2))], ..KEEPING };
    fn fold_and_erase(cx: Cx, event: &[u8]) -> Flow {
        let erasure = erase(cx.clone(), event);
        Box::pin(async move {
            for key in ["erased", "other"] {
                cx.perform(2, Op::Fold { table: 2, key: key.as_bytes().into(), event: b"word"[..].into() }).await;
            }
            erasure.await
        })
    }
    let deploy = |cluster: &mut Cluster, schema| {
        let Part::Role { route, folds, .. } = scripts::ROLES[1].part else { unreachable!() };
        let program = |role| {
            let part = Part::Role { role, route, workflows: &[(0, 1, fold_and_erase)], folds, rules: &[] };
            Some(&*Box::leak(Box::new(Program { schema, part, earlier: &[] })))
        };
        [cluster.edited_sets, cluster.edited, cluster.edited_units] = [0, 1, 2].map(program);
        cluster.edited_gateway = Some(Box::leak(Box::new(Program { schema, ..scripts::GATEWAY })));
        (0..=GATE).for_each(|node| cluster.start(node));
        cluster.quiesce();
    };
    let cluster = &mut Cluster::new();
    deploy(cluster, &KEEPING);
    assert_eq!(["run erased 1 !", "hear erased"].map(|it| cluster.ask(it)), ["Done", "word"]);
    deploy(cluster, &TAKING);
    assert_eq!(["hear erased", "hear other"].map(|it| cluster.ask(it)), ["Expired", "word"]);
}

#[test]
fn a_workflow_that_has_erased_bytes_is_named_until_it_ends() {
    const WITHIN: Micros = 80 * SECOND;
    static HASTY: Schema = Schema {
        lifetimes: &[
            Lifetime { seconds: |_| WITHIN / SECOND, ..lifetime(Expiring::ErasedBytes(1)) },
            Lifetime { seconds: |_| 20, ..lifetime(Expiring::IdleKeys(0)) },
        ],
        ..*scripts::GATEWAY.schema
    };
    /// The event ends in `!`, or in the key to read before a call.
    fn erase_or_call(cx: Cx, event: &[u8]) -> Flow {
        let key = Bytes::from(event.rsplit(|&it| it == b' ').next().unwrap());
        if *key == *b"!" {
            return erase(cx, event);
        }
        Box::pin(async move {
            cx.perform(9, Op::Read { table: 0, keys: vec![key], may_give_up: false }).await;
            let Part::Role { workflows: [(.., follow)], .. } = scripts::ROLES[1].part else { unreachable!() };
            follow(cx, b"run k 1 c").await
        })
    }
    static ROLES: [Program; 3] = [
        Program { schema: &HASTY, ..scripts::ROLES[0] },
        Program { schema: &HASTY, ..role(1, &[(0, 1, erase_or_call)]) },
        Program { schema: &HASTY, ..scripts::ROLES[2] },
    ];
    let cluster = &mut cluster_of(&ROLES);
    let named_after = |cluster: &mut Cluster, span| {
        cluster.wait(span);
        FLOWS.iter().flat_map(|&node| cluster.status(node).overdue_copies).filter(|it| it.contains("workflow")).count()
    };
    cluster.stuck = Some("");
    assert_eq!(["add read a", "add idle a"].map(|it| cluster.ask(it)), ["Done"; 2]);
    assert_eq!(["run own 1 unused", "run a 1 read", "run b 1 idle"].map(|it| cluster.ask(it)), ["504"; 3]);
    assert_eq!(["run own 2 !", "run read 2 !"].map(|it| cluster.ask(it)), ["Done"; 2]);
    assert_eq!([WITHIN / 4, WITHIN / 2, 3 * WITHIN].map(|span| named_after(cluster, span)), [0, 2, 2]);
    assert_eq!(cluster.ask("read idle"), "Expired");
    cluster.stuck = None;
    assert_eq!(named_after(cluster, WITHIN), 0);
}
