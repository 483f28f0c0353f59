//! A key's age counts only from when a majority that serves has its facts.

use becalm_node::*;

use crate::cluster::*;
use crate::expiry::{EXPIRING, LATEST, cluster_of};

const LIFETIME: Micros = LATEST / 2;

/// Only the first replica has `b`, and it is cut off from the others.
fn cluster_with_a_lone_fact() -> Cluster {
    let mut cluster = cluster_of(&EXPIRING);
    cluster.wait(2 * LATEST);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.disconnect(&SETS, &SETS);
    let (merges, add) = (cluster.figure(SETS[0], "merges"), cluster.send_checked("add k b"));
    cluster.disconnect(&[GATE], &SETS[1..]);
    assert_eq!(cluster.answer(add), "504");
    assert!(cluster.figure(SETS[0], "merges") > merges);
    cluster
}

fn reboot(cluster: &mut Cluster, node: NodeId) {
    cluster.next_starts.insert(node, Continuity::Unknown);
    cluster.start(node);
}

fn assert_lasts_a_lifetime(cluster: &mut Cluster) {
    cluster.run_until(|cluster| SETS.iter().all(|&node| cluster.status(node).ready));
    cluster.wait(LIFETIME - 2 * SECOND);
    assert_eq!(cluster.ask("read k"), "open ab");
    cluster.wait(LATEST);
    assert_eq!(cluster.ask("read k"), "Expired");
}

#[test]
fn a_fact_does_not_age_on_a_replica_that_waits_for_a_peer() {
    for has_a_new_disk in [false, true] {
        let cluster = &mut cluster_with_a_lone_fact();
        SETS[1..].iter().for_each(|&node| cluster.kill(node));
        cluster.cut_links.clear();
        match has_a_new_disk {
            true => cluster.restart_with(SETS[1], Data::default()),
            false => reboot(cluster, SETS[1]),
        }
        cluster.wait(LATEST);
        assert_eq!(cluster.ask("read k"), "503");
        cluster.start(SETS[2]);
        assert_lasts_a_lifetime(cluster);
    }
}

#[test]
fn a_replica_with_a_long_past_does_not_pass_a_peers_early_age_for_its_own() {
    for has_an_old_disk in [false, true] {
        let cluster = &mut cluster_with_a_lone_fact();
        let old_disk = cluster.data(SETS[1]);
        // A fence keeps the fact from the others while their heartbeats let it age.
        cluster.disconnect(&FLOWS, &SETS[..1]);
        cluster.stuck = Some("");
        assert_eq!(cluster.ask("run k 1 scR"), "504");
        cluster.cut_links.clear();
        cluster.wait(LATEST);
        cluster.kill(SETS[1]);
        cluster.stuck = None;
        while cluster.ask("run k 1 scR") == "504" {}
        match has_an_old_disk {
            true => cluster.restart_with(SETS[1], old_disk),
            false => reboot(cluster, SETS[1]),
        }
        assert_lasts_a_lifetime(cluster);
    }
}
