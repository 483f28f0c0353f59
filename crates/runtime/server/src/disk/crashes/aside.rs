//! When data that was set aside is deleted to make room.

use std::fs;

use becalm_node::Incarnation;

use super::run::{CrashPoint, Node};
use super::trouble::{MOUNT, assert_starts_over, metric, rot};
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
