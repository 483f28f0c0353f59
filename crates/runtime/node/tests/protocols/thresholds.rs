//! How soon a suspended workflow goes on once its threshold is reached, if no client asks for it.

use becalm_node::{Cx, Flow, MILLISECOND, Program, SECOND, count_work};

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::edits::run;
use crate::program::{buy, pay, role, ship};
use crate::suspension::{begin, suspended};

/// Its `ship` does some work before it waits.
static LABORIOUS: Program = role(1, &[(0, 1, buy::<1>), (10, 1, laborious_ship), (20, 1, pay)]);

fn laborious_ship(cx: Cx, event: &[u8]) -> Flow {
    let shipped = ship(cx.clone(), event);
    Box::pin(async move {
        count_work(7 << 20);
        cx.may_hold(7 << 20);
        shipped.await
    })
}

/// So many workflows wait for one key.
fn waiting(workflows: u64) -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30);
    run(&mut cluster, Some(&LABORIOUS));
    begin(&mut cluster, (0..workflows).map(|n| format!("ship k {n}")));
    assert_eq!(suspended(&cluster), workflows);
    cluster
}

fn paid_for(workflows: u64) -> Cluster {
    let mut cluster = waiting(workflows);
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster
}

#[test]
fn suspended_workflows_go_on_within_a_minute_of_their_threshold() {
    let mut cluster = paid_for(400);
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 0, "workflows go on over a minute late");
}

#[test]
fn they_are_woken_by_their_key() {
    let mut cluster = paid_for(2000);
    cluster.wait(3 * SECOND);
    assert_eq!(suspended(&cluster), 0);
    cluster.quiesce();
}

#[test]
fn a_key_that_changes_and_still_falls_short_is_watched_again() {
    let mut cluster = waiting(400);
    assert_eq!(cluster.ask("add k x"), "Done");
    cluster.wait(40 * SECOND);
    assert_eq!((suspended(&cluster), cluster.ask("pay k")), (400, "Done".into()));
    cluster.wait(3 * SECOND);
    assert_eq!(suspended(&cluster), 0);
}

#[test]
fn a_new_leader_wakes_them_too() {
    let mut cluster = waiting(400);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster.wait(10 * SECOND);
    assert_eq!(suspended(&cluster), 0, "workflows go on late");
}

#[test]
fn a_new_leader_watches_their_key_once_it_has_looked_at_each() {
    let mut cluster = waiting(100);
    cluster.wait(60 * SECOND);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(8 * SECOND);
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster.wait(3 * SECOND);
    assert_eq!(suspended(&cluster), 0, "workflows go on late");
}

/// Each of so many workflows waits at a key of its own. `meanwhile` runs just before all of their thresholds are reached.
fn check_many_keys(mut cluster: Cluster, keys: u64, meanwhile: fn(&mut Cluster)) {
    for n in 0..keys {
        cluster.send(&format!("ship k{n} 1"));
        cluster.wait(MILLISECOND);
    }
    cluster.wait(150 * SECOND);
    assert_eq!(suspended(&cluster), keys);
    meanwhile(&mut cluster);
    (0..keys).for_each(|n| _ = cluster.send(&format!("pay k{n}")));
    cluster.wait(3 * SECOND);
    assert_eq!(suspended(&cluster), 0, "workflows go on late");
}

#[test]
fn they_are_woken_however_many_keys_they_wait_at() {
    check_many_keys(Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30), 3000, |_| {});
}

#[test]
fn they_are_woken_although_any_one_replica_has_forgotten_their_subscriptions() {
    check_many_keys(Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30), 3000, |cluster| {
        cluster.start(SETS[0]);
        cluster.wait(SECOND);
    });
}

#[test]
fn they_are_woken_although_the_shard_that_had_their_subscriptions_has_been_split() {
    check_many_keys(Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30), 3000, |cluster| {
        cluster.recut_into(0, 2, 1);
        cluster.wait(5 * SECOND);
    });
}

#[test]
fn a_new_leader_wakes_one_that_it_has_yet_to_look_at() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 30);
    run(&mut cluster, Some(&LABORIOUS));
    begin(&mut cluster, (0..1200).map(|n| format!("ship k{} {n}", n % 100)));
    cluster.wait(100 * SECOND);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.ask("pay k0"), "Done");
    cluster.wait(3 * SECOND);
    assert_eq!(suspended(&cluster), 1188, "workflows go on late");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "workflows go on late")]
fn they_are_woken_however_little_memory_their_keys_replicas_have() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 1 << 18);
    cluster.tune = Some(|tuning| tuning.flow_bytes = 1 << 30);
    FLOWS.into_iter().chain([GATE]).for_each(|node| cluster.start(node));
    cluster.quiesce();
    check_many_keys(cluster, 3000, |_| {});
}

#[test]
fn a_new_leaders_survey_does_not_put_off_the_retries_of_calls() {
    let mut cluster = waiting(1200);
    (0..200).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster.stuck = Some("stuck");
    (0..200).for_each(|n| _ = cluster.send(&format!("buy stuck{n} 1")));
    cluster.wait(35 * SECOND);
    cluster.start(cluster.leader(FLOWS));
    cluster.calls.clear();
    cluster.wait(50 * SECOND);
    assert!(cluster.calls.len() >= 3 * 200, "only {} retries", cluster.calls.len());
}

#[test]
fn a_new_leaders_survey_makes_way_for_clients_that_ask() {
    let mut cluster = waiting(1200);
    (0..8).for_each(|n| _ = cluster.send(&format!("ship j{n} 1")));
    cluster.wait(100 * SECOND);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(3 * SECOND);
    let answers = Vec::from_iter((0..8).map(|n| {
        assert_eq!(cluster.ask(&format!("pay j{n}")), "Done");
        cluster.ask(&format!("ship j{n} 1"))
    }));
    // One may have to wait for the reminders, with or without a survey.
    assert!(answers.iter().filter(|it| *it != "open paid").count() <= 1, "{answers:?}");
}
