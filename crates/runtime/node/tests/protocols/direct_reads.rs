//! A workflow's reads of a lattice, in a tier that is large enough for coordinators.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS};

/// Whether a workflow's read is answered at once by replicas that cannot reach each other, so that none can coordinate it.
/// Its node has heard from all of them a moment before.
fn is_read_directly(groups: usize) -> bool {
    let mut cluster = Cluster::blank(|_| {});
    (cluster.groups, cluster.coordinators) = (groups, true);
    (0..=GATE).for_each(|node| cluster.start(node));
    let mut cluster = cluster.founded();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(3 * SECOND);
    let between_replicas = |cluster: &mut Cluster| {
        cluster.disconnect(&SETS, &SETS);
        cluster.cut_links.retain(|(from, to)| from != to);
    };
    between_replicas(&mut cluster);
    let expected = cluster.ask("ship k first");
    assert!(SETS.iter().all(|&node| !cluster.packets(&[node], &FLOWS).is_empty()));
    cluster.cut_links.clear();
    cluster.wait(10 * MILLISECOND);
    between_replicas(&mut cluster);
    let began = cluster.now;
    assert_eq!(cluster.ask("ship k second"), expected);
    cluster.now - began < 5 * MILLISECOND
}

#[test]
fn a_workflow_needs_no_coordinator_for_replicas_that_each_lead_a_group_and_are_being_heard() {
    assert!(is_read_directly(3));
}

#[test]
fn a_workflow_keeps_only_one_link_busy_to_a_shard_that_has_one_leader() {
    assert!(!is_read_directly(1));
}
