//! A forced recovery from a replica that has lost its anchor, while another replica has kept running.

use becalm_node::SECOND;

use crate::cluster::FLOWS;
use crate::stocked;

/// Whether the call that is in flight is then left to an operator.
fn halts_the_call(is_interrupted: bool) -> bool {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    let leader = cluster.leader(FLOWS);
    let survivor = FLOWS.into_iter().find(|&node| node != leader).unwrap();
    let others = Vec::from_iter(FLOWS.into_iter().filter(|&node| node != survivor));
    // The others' logs go further, so one of them is the founder.
    cluster.cut_off.insert(survivor);
    assert_eq!(cluster.ask("pay j 1"), "Done");
    for &node in &others {
        cluster.anchors.remove(&node);
        cluster.start(node);
    }
    cluster.cut_off.clear();
    cluster.wait(3 * SECOND);
    let founder = others.iter().copied().find(|&node| cluster.status(node).needs_founding).unwrap();
    if is_interrupted {
        cluster.cut_off.extend(others.iter().filter(|&&node| node != founder));
        cluster.ask_to_found(founder);
        cluster.wait(3 * SECOND);
        assert!(cluster.status(survivor).data_missing, "the survivor has not stopped");
        cluster.cut_off.clear();
    }
    cluster.found(founder);
    cluster.wait(10 * SECOND);
    let calls = cluster.workflows(cluster.leader(FLOWS)).into_iter().filter_map(|it| it.stuck_call);
    calls.into_iter().any(|call| call.may_have_been_decided)
}

#[test]
fn a_call_is_halted_although_a_peer_of_the_founder_has_kept_running() {
    assert!(halts_the_call(false));
}

#[test]
fn a_call_is_halted_when_the_founder_begins_again() {
    assert!(halts_the_call(true));
}
