//! How long a gateway that sends few requests waits for a coordinator.

use becalm_node::{MILLISECOND, Micros};

use crate::backlogs::LongLinks;
use crate::cluster::{Cluster, GATE, SETS};

fn with_coordinators() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.coordinators = true;
    cluster.start(GATE);
    assert_eq!(cluster.ask("add first a"), "Done");
    cluster
}

/// Sends a request 20 times, with so many milliseconds between them. Gives the milliseconds that each took, and how often it was
/// resent.
fn repeat(
    cluster: &mut Cluster,
    (request, expected): (&str, &str),
    gap: Micros,
    mut advance: impl FnMut(&mut Cluster),
) -> Vec<(Micros, u64)> {
    let ask = |_| {
        let (began, resends, mut took) = (cluster.now, cluster.figure(GATE, "resends"), None);
        let id = cluster.send(request);
        while took.is_none() || cluster.now < began + gap * MILLISECOND {
            advance(cluster);
            if let Some(answer) = cluster.answer_so_far(id) {
                assert_eq!(answer, expected);
                took = Some((cluster.now - began) / MILLISECOND);
            }
        }
        (took.unwrap(), cluster.figure(GATE, "resends") - resends)
    };
    (0..20).map(ask).collect()
}

#[test]
fn adds_stay_quick_while_no_coordinator_can_reach_its_peers() {
    for gap in [500, 900] {
        let mut cluster = with_coordinators();
        cluster.disconnect(&SETS, &SETS);
        cluster.cut_links.retain(|(from, to)| from != to);
        let adds = repeat(&mut cluster, ("add k a", "Done"), gap, |cluster| {
            crate::after_a_burst::step(cluster, 2 * MILLISECOND)
        });
        assert!(adds.iter().all(|&(took, _)| took < 250), "{adds:?}");
    }
}

#[test]
fn a_gateway_learns_to_wait_for_a_far_coordinator() {
    for round_trip in [150, 300] {
        for request in [("add k a", "Done"), ("read first", "open a")] {
            let (mut cluster, mut links) = (with_coordinators(), LongLinks::default());
            cluster.disconnect(&[GATE], &SETS);
            cluster.disconnect(&SETS, &[GATE]);
            let all = repeat(&mut cluster, request, 700, |cluster| links.advance(cluster, round_trip * MILLISECOND));
            assert!(all.iter().all(|&(took, _)| took < 2 * round_trip + 20), "{all:?}");
            assert!(all[5..].iter().map(|&(_, resends)| resends).sum::<u64>() < 8, "{all:?}");
        }
    }
}
