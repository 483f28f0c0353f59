//! Messages of several MiB, whose copies could fill a link.

use becalm_node::SECOND;

use crate::cluster::{Cluster, FLOWS, GATE, SETS};

/// How often the gateway sends a request again in the second for which none of its packets arrives.
fn resends(request: &str) -> u64 {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    assert_ne!(cluster.ask("buy other 1"), "504");
    cluster.cut_links.extend(SETS.iter().chain(&FLOWS).map(|&node| (GATE, node)));
    let before = cluster.figure(GATE, "resends");
    cluster.send(request);
    cluster.wait(SECOND);
    cluster.figure(GATE, "resends") - before
}

#[test]
fn a_long_message_is_given_time_to_arrive_before_it_is_sent_again() {
    // A purchase has its key twice, so both carry 6 MiB.
    let half = "x".repeat(3 << 20);
    for (short, long) in [("add k b", format!("add k {half}{half}")), ("buy k 1", format!("buy {half} 1"))] {
        assert_eq!([resends(short), resends(&long)].map(|count| count.min(2)), [2, 1], "{short}");
    }
}
