//! A replica lets its host delete damaged data only while that cannot be the only copy of anything.

use becalm_node::{Incarnation, Input, NodeId, SECOND};

use crate::cluster::{Cluster, Data, SETS};

impl Cluster {
    fn dispensable_founding(&self, node: NodeId) -> Option<u64> {
        self.nodes[&node].dispensable_founding(self.clock(node))
    }
}

/// The first replica has started empty, and caught up. Also returns the incarnation of the data that it had.
fn after_damage() -> (Cluster, Incarnation) {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    let incarnation = cluster.anchors[&SETS[0]].incarnation;
    cluster.kill(SETS[2]);
    cluster.restart_with(SETS[0], Data::default());
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.dispensable_incarnation(SETS[0]), None, "one peer is not enough");
    cluster.start(SETS[2]);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.dispensable_incarnation(SETS[0]), Some(incarnation));
    (cluster, incarnation)
}

#[test]
fn old_data_is_dispensable_only_while_a_majority_of_peers_can_supply_it() {
    let (mut cluster, incarnation) = after_damage();
    cluster.start(SETS[0]);
    for is_unreadable in [true, false] {
        cluster.input(SETS[1], Input::DiskUnreadable(is_unreadable));
        cluster.wait(2 * SECOND);
        assert_eq!(cluster.status(SETS[1]).disk_unreadable, is_unreadable);
        assert_eq!(cluster.dispensable_incarnation(SETS[0]), (!is_unreadable).then_some(incarnation));
    }
    cluster.kill(SETS[1]);
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.dispensable_incarnation(SETS[0]), None);
}

#[test]
fn data_from_before_a_founding_is_never_dispensable() {
    for founder in [SETS[0], SETS[2]] {
        let (mut cluster, _) = after_damage();
        SETS.into_iter().filter(|&node| node != founder).for_each(|node| cluster.restart_with(node, Data::default()));
        cluster.wait(3 * SECOND);
        cluster.found(founder);
        cluster.quiesce();
        cluster.wait(2 * SECOND);
        assert_eq!(SETS.map(|node| cluster.dispensable_incarnation(node)), [None; 3]);
    }
}

#[test]
fn leftovers_are_dispensable_only_under_their_own_founding_and_beside_a_majority_of_peers() {
    let (mut cluster, _) = after_damage();
    let founding = cluster.status(SETS[0]).founding;
    assert!(founding.is_some() && cluster.dispensable_founding(SETS[0]) == founding);
    SETS[1..].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.dispensable_founding(SETS[0]), None, "they may be the only copy now");
    cluster.found(SETS[0]);
    cluster.quiesce();
    cluster.wait(2 * SECOND);
    assert!(
        SETS.iter().all(|&node| cluster.dispensable_founding(node) != founding),
        "the shard may have forgotten them"
    );
}
