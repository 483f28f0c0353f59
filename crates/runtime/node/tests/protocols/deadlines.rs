//! Takes that are held through a wait of ten minutes.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::early_answers::{restart, scripted};
use crate::scripts::{self, STOCK};

fn held(cluster: &mut Cluster) -> u64 {
    cluster.history.clear();
    STOCK - cluster.ask("count u").parse::<u64>().unwrap()
}

fn reserved() -> Cluster {
    let mut cluster = scripted(|_| {});
    // A new leader's first seconds are not counted.
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("run k 0 tedC"), "early");
    cluster
}

#[test]
fn a_take_is_released_within_seconds_of_its_deadline_and_never_before() {
    let mut cluster = reserved();
    cluster.wait(600 * SECOND);
    assert_eq!(held(&mut cluster), 1);
    cluster.wait(7 * SECOND);
    assert_eq!(held(&mut cluster), 0);
}

#[test]
fn a_deadline_outlasts_restarts_and_a_clock_that_leaps() {
    let mut cluster = reserved();
    let began = cluster.now;
    for _ in 0..3 {
        cluster.wait(150 * SECOND);
        let leader = restart(&mut cluster);
        *cluster.fast.entry(leader).or_default() += 3600 * SECOND;
    }
    cluster.wait(began + 600 * SECOND - cluster.now);
    assert_eq!(held(&mut cluster), 1);
    cluster.wait(40 * SECOND);
    assert_eq!(held(&mut cluster), 0);
}

#[test]
fn data_that_came_before_the_deadline_counts_though_its_shard_is_cut_off_until_long_after() {
    let mut cluster = reserved();
    cluster.wait(590 * SECOND);
    cluster.disconnect(&SETS, &FLOWS);
    cluster.ask("add gok yes");
    cluster.wait(300 * SECOND);
    cluster.cut_links.clear();
    cluster.wait(60 * SECOND);
    assert_eq!((held(&mut cluster), cluster.workflows(cluster.leader(FLOWS)).len()), (1, 0));
}

#[test]
fn twenty_thousand_waits_leave_memory_and_end_within_seconds_of_their_deadlines() {
    const WAITS: u64 = 20_000;
    let mut cluster = scripted(|tuning| *tuning = Tuning { bucket_bits: 4, ..Tuning::default() });
    let began = cluster.now;
    for key in 0..WAITS {
        assert_eq!(cluster.ask(&format!("run k{key} 0 tedC")), "early");
        cluster.wait(MILLISECOND / 2);
        cluster.history.clear();
    }
    let arrivals = cluster.now - began;
    while cluster.now < began + 590 * SECOND {
        cluster.wait(10 * SECOND);
        assert_eq!(held(&mut cluster), WAITS);
    }
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_suspended"), WAITS);
    cluster.wait(began + 607 * SECOND + arrivals - cluster.now);
    assert_eq!(held(&mut cluster), 0);
}

#[test]
fn a_deadline_stays_when_its_group_merges_with_one_that_has_counted_less() {
    for wait in [0, 400 * SECOND] {
        let mut cluster = scripted(|_| {});
        cluster.recut_into(1, 2, 1);
        let keys = [0, 1].map(|half| {
            let mut keys = (0..).map(|number| format!("k{number}"));
            keys.find(|key| usize::from(cluster.layout().partition(key.as_bytes())) / 8192 == half).unwrap()
        });
        // The first group stops logging its time once its only deadline has passed.
        cluster.ask(&format!("run {} 0 tedC", keys[0]));
        cluster.wait(900 * SECOND);
        cluster.ask(&format!("run {} 0 tedC", keys[1]));
        let began = cluster.now;
        cluster.wait(wait + SECOND / 10);
        cluster.recut_into(1, 1, 1);
        cluster.wait(began + 600 * SECOND - cluster.now);
        assert_eq!(held(&mut cluster), 1);
        cluster.wait(15 * SECOND);
        assert_eq!(held(&mut cluster), 0);
    }
}

#[test]
fn a_wait_counts_from_its_beginning_though_its_first_read_outlasts_an_outage_and_a_leader() {
    let mut cluster = scripted(|_| {});
    cluster.cut_off.extend(SETS);
    assert_eq!(cluster.ask("run k 0 tedC"), "early");
    let began = cluster.now;
    cluster.wait(200 * SECOND);
    restart(&mut cluster);
    cluster.wait(200 * SECOND);
    cluster.cut_off.clear();
    cluster.wait(began + 600 * SECOND - cluster.now);
    assert_eq!(held(&mut cluster), 1);
    cluster.wait(15 * SECOND);
    assert_eq!(held(&mut cluster), 0);
}

#[test]
fn a_wait_ends_though_no_leader_lasts_for_three_seconds() {
    let mut cluster = reserved();
    cluster.wait(590 * SECOND);
    for _ in 0..30 {
        restart(&mut cluster);
        cluster.wait(SECOND);
    }
    assert_eq!(held(&mut cluster), 0);
}

/// A shard of five that is led by a replica with a new disk, if killing a peer after so many packets leaves it unable to catch up.
fn led_by_a_new_disk(packets: usize) -> Option<Cluster> {
    let (replicas @ [new, .., dead], roles) = ([3, 4, 5, 10, 11], scripts::ROLES.each_ref().map(Some));
    let mut cluster = Cluster::with_shards(1, vec![vec![SETS.into()], vec![replicas.into()], vec![UNITS.into()]]);
    [cluster.edited_sets, cluster.edited, cluster.edited_units] = roles;
    cluster.edited_gateway = Some(&scripts::GATEWAY);
    (0..=dead).for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.history.clear();
    cluster.restart_with(new, Data::default());
    cluster.run_until(|it| it.history.iter().filter(|packet| packet.1 == new).count() >= packets);
    cluster.kill(dead);
    for _ in 0..10 {
        cluster.wait(5 * SECOND);
        let leader = replicas[..4].iter().copied().find(|&node| cluster.status(node).leader)?;
        if leader == new {
            return (!cluster.status(new).ready).then_some(cluster);
        }
        cluster.start(leader);
    }
    None
}

#[test]
fn a_wait_ends_under_a_leader_whose_new_disk_cannot_catch_up() {
    let mut cluster = (0..100).step_by(2).find_map(led_by_a_new_disk).expect("a kill falls within the catch-up");
    cluster.ask("restock u");
    assert_eq!(cluster.ask("run k 0 tedC"), "early");
    cluster.wait(607 * SECOND);
    assert!(cluster.status(FLOWS[0]).leader && !cluster.status(FLOWS[0]).ready);
    assert_eq!(held(&mut cluster), 0);
}
