//! A replica that has lost nothing keeps its incarnation, wherever its probation is cut short.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, GATE, SETS};

#[test]
fn no_crash_or_pause_between_two_syncs_of_a_start_condemns_a_healthy_replica() {
    let replica = SETS[0];
    for syncs in 0..6 {
        for (is_paused, has_silent_witness) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut cluster = Cluster::new();
            assert_eq!(cluster.ask("add k a"), "Done");
            let incarnation = cluster.anchors[&replica].incarnation;
            if has_silent_witness {
                cluster.cut_from_gateway.insert(replica);
            }
            for start in 0..3 {
                cluster.hung_logs.insert(replica, Default::default());
                cluster.start(replica);
                for sync in 0..syncs {
                    cluster.send_to(GATE, &format!("add j{start}{sync} a"));
                    cluster.wait(200 * MILLISECOND);
                    cluster.sync_one(replica);
                }
                if is_paused {
                    cluster.pause(replica, |cluster| cluster.wait(2 * SECOND));
                }
                cluster.wait(10 * MILLISECOND);
                cluster.kill(replica);
                cluster.hung_logs.clear();
            }
            cluster.cut_from_gateway.clear();
            cluster.start(replica);
            cluster.wait(2 * SECOND);
            cluster.quiesce();
            assert_eq!(cluster.anchors[&replica].incarnation, incarnation, "after {syncs} syncs");
        }
    }
}
