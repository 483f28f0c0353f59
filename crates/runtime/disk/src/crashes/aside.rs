//! When data that was set aside is deleted to make room, and when leftovers are kept.

use std::fs;

use becalm_node::Incarnation;

use super::super::tests::snapshot;
use super::kernel::Kind;
use super::run::{CrashPoint, Fault, Node, Scenario, Site};
use super::trouble::{MOUNT, assert_starts_over, metric, rot};
use super::volume::Fate;
use super::{full_grown, in_parallel, power_cuts, scenario};

/// The incarnation that wrote [`full_grown`].
const WRITER: Option<Incarnation> = Some(Incarnation(1));
const PLENTY: u64 = 1 << 39;

/// A disk whose next start finds damage.
fn damaged(also: impl FnOnce(&Node) + Send) -> CrashPoint {
    let run = scenario(2, MOUNT).live(&full_grown(MOUNT), |node| {
        node.quiesce();
        rot(node, "data/store/current", 50);
        also(node);
    });
    run.last().clone()
}

/// Returns whether the data is still there once the node has seen this much free space.
fn is_kept(node: &mut Node, allowed: Option<Incarnation>, free: u64) -> bool {
    node.disk.allow_deletion(None);
    // Once a later measurement shows, the one before has been acted on.
    for step in 0..4 {
        node.world().kernel.free_bytes = free + step;
        node.wait(|node| metric(node, "disk_free_bytes") == free + step);
        node.disk.allow_deletion(allowed);
    }
    node.root.join("data/damaged/1/store").exists()
}

#[test]
fn it_is_deleted_only_if_the_node_allows_that_and_another_copy_would_not_fit() {
    let run = scenario(3, MOUNT).live(&damaged(|_| {}), |node| {
        assert!(is_kept(node, None, 0) && is_kept(node, Some(Incarnation(2)), 0) && is_kept(node, WRITER, PLENTY));
        let little = metric(node, "disk_margin_bytes") + 1000;
        assert!(!is_kept(node, WRITER, little), "it leaves no room to catch up");
        assert_eq!((metric(node, "disk_damaged"), node.is_low), (1, false));
    });
    in_parallel(&run.crash_points, |crash_point| {
        scenario(4, MOUNT).live(&power_cuts(crash_point).next().unwrap(), |node| {
            assert!(!is_kept(node, WRITER, 0), "after a power cut, it is never deleted");
        });
    });
}

/// As when the wrong volume is mounted beside the right anchor.
#[test]
fn it_is_kept_if_the_anchor_is_of_another_log() {
    let from = damaged(|node| {
        fs::read_dir(node.root.join("data/log")).unwrap().for_each(|it| fs::remove_file(it.unwrap().path()).unwrap())
    });
    let started = assert_starts_over(&from).pop().unwrap();
    scenario(4, MOUNT).live(&started, |node| assert!(is_kept(node, WRITER, 0)));
}

/// A disk with no anchor, a table that is not listed, and a log that must be cut; and those two files.
fn with_leftovers() -> (CrashPoint, [Vec<u8>; 2]) {
    let (table, mut log) = (b"a table that no manifest lists".to_vec(), Vec::new());
    let run = scenario(2, MOUNT).live(&full_grown(MOUNT), |node| {
        node.quiesce();
        node.commit(1);
        let newest = snapshot(&node.root.join("data/log")).pop_last().unwrap().0;
        log = [fs::read(&newest).unwrap(), b"acknowledged, but behind a rotten record".to_vec()].concat();
        fs::write(newest, &log).unwrap();
        fs::write(node.root.join("data/store/tables/7"), &table).unwrap();
        fs::write(node.root.join("anchors/anchor"), "").unwrap();
    });
    let CrashPoint { volume, mut contract, story } = run.last().clone();
    contract.lose_anchor();
    (CrashPoint { volume: volume.after_power_cut(|_| Fate::Kept), contract, story }, [table, log])
}

fn assert_has(crash_point: &CrashPoint, wanted: &[Vec<u8>]) {
    let files = Vec::from_iter(crash_point.volume.list().into_iter().filter_map(|(.., bytes)| bytes));
    assert!(wanted.iter().all(|it| files.contains(it)), "leftovers were destroyed:{}", crash_point.story);
}

#[test]
fn leftovers_that_no_anchor_speaks_for_outlast_a_power_cut_at_every_step() {
    let (from, wanted) = with_leftovers();
    let run = scenario(3, MOUNT).live(&from, |node| {
        node.wait(|node| metric(node, "disk_leftovers") == 1);
        node.commit(1);
    });
    in_parallel(&run.crash_points, |crash_point| {
        power_cuts(crash_point).for_each(|cut| assert_has(&cut, &wanted));
        for from in power_cuts(crash_point).take(2).chain([crash_point.clone()]) {
            let next = scenario(4, MOUNT).live(&from, |node| node.commit(1));
            let cut = power_cuts(next.last()).next().unwrap();
            assert_has(scenario(5, MOUNT).live(&cut, |_| {}).last(), &wanted);
        }
    });
}

#[test]
fn leftovers_that_no_anchor_speaks_for_outlast_a_failure_of_every_call() {
    let (from, wanted) = with_leftovers();
    let sites = scenario(3, MOUNT).live(&from, |_| {}).sites.into_iter().filter(|site| site.thread == "node");
    let full = |site: &Site| (site.kind == Kind::Write).then(|| Fault::Full(site.clone(), 3));
    let faults = sites.flat_map(|site| full(&site).into_iter().chain([Fault::Once(site, libc::EIO)]));
    in_parallel(&Vec::from_iter(faults), |fault| {
        let run = Scenario { fault: Some(fault.clone()), ..scenario(3, MOUNT) }.live(&from, |_| {});
        let next = scenario(4, MOUNT).live(run.last(), |node| node.commit(1));
        let cut = power_cuts(next.last()).nth(1).unwrap();
        assert_has(scenario(5, MOUNT).live(&cut, |_| {}).last(), &wanted);
    });
}
