//! A commit names the sealed value by its digest, and sends the value only to a replica that has other facts.

use becalm_node::sim_hooks::take_coverage;
use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{FLOWS, SETS, UNITS};
use crate::expiry::{EXPIRING, LATEST, cluster_of};
use crate::quorums::separate_the_replicas;
use crate::stocked;

#[test]
fn a_sealed_value_is_not_sent_to_replicas_that_have_it() {
    let (mut cluster, fact) = (stocked(1), "x".repeat(3000));
    assert_eq!(cluster.ask(&format!("add k {fact}")), "Done");
    cluster.quiesce();
    cluster.history.clear();
    assert_eq!(cluster.ask("buy k 1"), format!("sealed {fact}"));
    assert!(cluster.packets(&FLOWS, &SETS).iter().sum::<usize>() < fact.len());
    assert_eq!(cluster.ask("read k"), format!("sealed {fact}"));
}

#[test]
fn a_replica_with_more_facts_or_fewer_is_sent_the_sealed_value_when_a_majority_needs_it() {
    for (unreached, told, sealed) in [(&SETS[..2], "504", "sealed a"), (&SETS[2..], "Done", "sealed ab")] {
        let mut cluster = stocked(1);
        cluster.ask_checked("add k a");
        cluster.quiesce();
        separate_the_replicas(&mut cluster);
        cluster.cut_from_gateway.extend(unreached);
        assert_eq!(cluster.ask_checked("add k b"), told);
        cluster.wait(MILLISECOND);
        cluster.cut_from_gateway.clear();

        // The fence reads the first two replicas, and one of those dies before the commit.
        cluster.disconnect(&FLOWS, &UNITS);
        let buy = cluster.send("buy k 1");
        cluster.wait(SECOND);
        assert_ne!(cluster.status(SETS[1]).digest, cluster.status(SETS[2]).digest);
        cluster.kill(SETS[0]);
        cluster.cut_links.retain(|(from, _)| !FLOWS.contains(from));

        assert_eq!(cluster.answer(buy), sealed);
        assert_eq!(cluster.status(SETS[1]).digest, cluster.status(SETS[2]).digest);
        assert_eq!(cluster.ask("read k"), sealed);
    }
}

#[test]
fn a_key_that_expires_is_sealed_in_one_round() {
    let mut cluster = cluster_of(&EXPIRING);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(LATEST);
    assert_eq!(cluster.ask("add k b"), "Expired");
    assert!(!take_coverage().contains_key("sealed value sent after its digest"));
}
