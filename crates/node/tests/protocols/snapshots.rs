//! A member that needs a snapshot gets one, however much is written meanwhile.

use becalm_node::SECOND;

use crate::cluster::{Cluster, Data, UNITS};

#[test]
fn a_replaced_member_catches_up_although_the_snapshot_outlasts_the_retained_log() {
    let mut cluster = Cluster::tuned(|tuning| tuning.bucket_bits = 8);
    (0..1000).for_each(|n| assert_eq!(cluster.ask(&format!("deliver u{} {n}", n % 10)), "Done"));
    cluster.restart_with(UNITS[1], Data::default());
    for n in 0..1000 {
        assert_eq!(cluster.ask(&format!("deliver u{} x{n}", n % 10)), "Done");
        cluster.wait(SECOND / 200);
    }
    assert!(cluster.status(UNITS[1]).ready && cluster.status(UNITS[0]).lagging.is_empty());

    cluster.kill(UNITS[0]);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.leader(UNITS), UNITS[1]);
    for n in 0..1000 {
        assert_eq!(cluster.ask(&format!("deliver u{} x{n}", n % 10)), "Done");
    }
    (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("count u{n}")), "Units([200])"));
}
