//! Messages of several MiB, whose copies could fill a link.

use std::collections::BTreeMap;

use becalm_node::{Input, MILLISECOND, SECOND};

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

// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "a long entry has deposed its leader")]
fn a_leader_keeps_its_place_while_a_long_entry_crosses_a_slow_link() {
    const BYTES_IN_10_MS: usize = 30_000;
    let (mut cluster, mut sent) = (Cluster::new(), BTreeMap::new());
    let leader = cluster.leader(FLOWS);
    let followers = Vec::from_iter(FLOWS.into_iter().filter(|&node| node != leader));
    cluster.disconnect(&[leader], &followers);
    cluster.send(&format!("say {} 1", "x".repeat(3 << 20)));
    for _ in 0..500 {
        cluster.wait(10 * MILLISECOND);
        for &follower in &followers {
            let sent = sent.entry(follower).or_insert(0);
            *sent += BYTES_IN_10_MS;
            while let Some(first) = cluster.lost.iter().position(|packet| packet.1 == follower)
                && cluster.lost[first].2.len() <= *sent
            {
                let (from, _, bytes) = cluster.lost.remove(first);
                *sent -= bytes.len();
                cluster.input(follower, Input::Packet { from, bytes: &bytes });
            }
        }
        assert!(cluster.status(leader).leader, "a long entry has deposed its leader");
    }
}
