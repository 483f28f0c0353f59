//! Data from before a founding, or from beside one, is never mixed with what the shard has acknowledged since.

use becalm_node::{Anchor, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

pub type Volume = (Data, Option<Anchor>);

/// Starts the node on another volume, and gives the one that it had.
pub fn mount(cluster: &mut Cluster, node: NodeId, (data, anchor): Volume) -> Volume {
    let before = (cluster.data(node), cluster.anchors.remove(&node));
    cluster.anchors.extend(anchor.map(|anchor| (node, anchor)));
    cluster.restart_with(node, data);
    before
}

fn is_reported(cluster: &Cluster, node: NodeId) -> bool {
    cluster.status(node).problems().contains(&("another_history", 1))
}

/// Only the first two replicas have the key's seal. They are started blank, and their volumes are given.
fn lose_a_seal() -> (Cluster, [Volume; 2]) {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.quiesce();
    cluster.kill(SETS[2]);
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    cluster.wait(2 * SECOND);
    let volumes = [SETS[0], SETS[1]].map(|node| mount(&mut cluster, node, Volume::default()));
    cluster.start(SETS[2]);
    cluster.wait(2 * SECOND);
    (cluster, volumes)
}

fn recover_and_add(cluster: &mut Cluster) {
    cluster.found(SETS[2]);
    cluster.quiesce();
    assert_eq!(cluster.ask("add k b"), "Done");
    cluster.quiesce();
}

#[track_caller]
fn assert_waits_and_harms_nothing(cluster: &mut Cluster, node: NodeId) {
    let digest = cluster.status(node).digest;
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("read k"), "open ab");
    assert!(is_reported(cluster, node) && cluster.status(node).digest == digest);
}

#[test]
fn a_volume_or_a_backup_from_before_a_forced_recovery_waits_until_it_is_taken_away() {
    for has_anchor in [true, false] {
        let (mut cluster, [(data, anchor), _]) = lose_a_seal();
        recover_and_add(&mut cluster);
        mount(&mut cluster, SETS[0], (data, anchor.filter(|_| has_anchor)));
        assert_waits_and_harms_nothing(&mut cluster, SETS[0]);
        mount(&mut cluster, SETS[0], Volume::default());
        cluster.quiesce();
        assert_eq!(cluster.ask("read k"), "open ab");
    }
}

#[test]
fn a_missing_volume_cannot_take_the_place_that_the_founder_keeps_for_its_stand_in() {
    let (mut cluster, [volume, _]) = lose_a_seal();
    cluster.found(SETS[2]);
    mount(&mut cluster, SETS[0], volume);
    cluster.wait(10 * SECOND);
    assert!(is_reported(&cluster, SETS[0]));
    mount(&mut cluster, SETS[0], Volume::default());
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open a");
}

#[test]
fn data_that_was_present_at_a_founding_but_never_joined_waits_once_its_place_is_taken() {
    let (mut cluster, [(data, _), _]) = lose_a_seal();
    mount(&mut cluster, SETS[0], (data, None));
    cluster.wait(2 * SECOND);
    cluster.found(SETS[2]);
    let volume = mount(&mut cluster, SETS[0], Volume::default());
    cluster.quiesce();
    assert_eq!(cluster.ask("add k b"), "Done");
    mount(&mut cluster, SETS[0], volume);
    assert_waits_and_harms_nothing(&mut cluster, SETS[0]);
}

#[test]
fn a_second_forced_recovery_does_not_merge_two_histories() {
    let (mut cluster, [volume, _]) = lose_a_seal();
    recover_and_add(&mut cluster);
    mount(&mut cluster, SETS[0], volume);
    mount(&mut cluster, SETS[1], Volume::default());
    cluster.wait(5 * SECOND);
    assert!(SETS.iter().all(|&node| !cluster.status(node).needs_founding) && is_reported(&cluster, SETS[0]));
    mount(&mut cluster, SETS[0], Volume::default());
    cluster.found(SETS[2]);
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open ab");
}

#[test]
fn a_replica_that_restarts_between_the_founding_and_its_joining_is_still_recognised() {
    let mut cluster = stocked(1);
    (0..30).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
    for shard @ [founder, late, _] in [SETS, UNITS] {
        cluster.quiesce();
        cluster.anchors.retain(|node, _| !shard.contains(node));
        shard.into_iter().for_each(|node| cluster.start(node));
        cluster.found(founder);
        cluster.start(late);
    }
    cluster.quiesce();
}

/// The shard is founded again on bare mount points, by mistake, and serves for a while. Gives its real volumes.
fn found_on_bare_mount_points(cluster: &mut Cluster) -> [Volume; 3] {
    assert_eq!(cluster.ask("add j old"), "Done");
    let volumes = SETS.map(|node| mount(cluster, node, Volume::default()));
    cluster.found(SETS[0]);
    cluster.quiesce();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(SECOND);
    volumes
}

/// Restarts every node, and those of `SETS` on these volumes. Gives the volumes that they had.
fn cut_the_power(cluster: &mut Cluster, volumes: [Volume; 3]) -> [Volume; 3] {
    (0..=GATE).for_each(|node| cluster.kill(node));
    cluster.drain();
    let mut nodes = SETS.into_iter();
    let before = volumes.map(|volume| mount(cluster, nodes.next().unwrap(), volume));
    [&FLOWS[..], &UNITS, &[GATE]].concat().into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    before
}

#[test]
fn other_shards_remember_a_founding_through_a_power_cut_and_the_replacement_of_their_disks() {
    for replaced in [vec![], [FLOWS, UNITS].concat()] {
        let mut cluster = Cluster::new();
        let real = found_on_bare_mount_points(&mut cluster);
        for node in replaced {
            mount(&mut cluster, node, Volume::default());
            cluster.quiesce();
        }
        let hidden = cut_the_power(&mut cluster, real);
        assert_eq!(cluster.ask("read k"), "503");
        cut_the_power(&mut cluster, hidden);
        assert_eq!(cluster.ask("read k"), "open a");
    }
}

#[test]
fn an_operator_can_choose_the_older_history_and_the_newer_then_waits() {
    let mut cluster = Cluster::new();
    let real = found_on_bare_mount_points(&mut cluster);
    let [hidden, ..] = cut_the_power(&mut cluster, real);
    let founder = SETS.into_iter().find(|&node| cluster.status(node).needs_founding).expect("the shard waits");
    cluster.found(founder);
    cluster.quiesce();
    mount(&mut cluster, SETS[0], hidden);
    cluster.wait(5 * SECOND);
    assert_eq!([cluster.ask("read j"), cluster.ask("read k")], ["open old", "open "]);
    assert!(is_reported(&cluster, SETS[0]));
}

#[test]
fn a_shard_that_is_founded_again_under_slow_clocks_outranks_what_other_shards_remember() {
    let mut cluster = Cluster::new();
    cluster.fast.extend(SETS.map(|node| (node, 3600 * SECOND)));
    for node in SETS {
        mount(&mut cluster, node, Volume::default());
        cluster.quiesce();
    }
    cluster.fast.clear();
    let real = cut_the_power(&mut cluster, Default::default());
    cluster.found(SETS[0]);
    cluster.quiesce();
    assert_eq!(cluster.ask("add k a"), "Done");
    cut_the_power(&mut cluster, real);
    assert_eq!(cluster.ask("read k"), "503");
}

#[test]
fn a_checkpoint_keeps_how_far_another_shard_had_got() {
    let mut cluster = Cluster::new();
    let images = SETS.map(|node| (cluster.data(node), Some(cluster.anchors[&node])));
    assert_eq!(cluster.ask("pay k 1"), "Done");
    (0..20).for_each(|n| assert_eq!(cluster.ask(&format!("pay j{n} 1")), "Done"));
    cut_the_power(&mut cluster, images);
    assert_eq!(cluster.ask("read k"), "503");
}

/// No node that knows better answers the old volume, so it serves. A new gateway hears from it first.
#[test]
fn a_caller_does_not_spread_the_seal_of_an_old_volume() {
    let (mut cluster, [volume, _]) = lose_a_seal();
    recover_and_add(&mut cluster);
    let (old, others) = (SETS[0], [&SETS[1..], &FLOWS, &UNITS].concat());
    cluster.kill(GATE);
    cluster.disconnect(&others, &[old, GATE]);
    mount(&mut cluster, old, volume);
    cluster.start(GATE);
    cluster.wait(SECOND);
    let read = cluster.send("read k");
    cluster.wait(SECOND / 2);
    cluster.cut_links.clear();
    cluster.answer(read);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("read k"), "open ab", "an old seal has erased an acknowledged add");
}
