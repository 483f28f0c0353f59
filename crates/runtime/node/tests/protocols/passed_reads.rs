//! Reads that go to their leader through the follower on the caller's machine.

use becalm_node::{Distance, MILLISECOND, Near, NodeId, SECOND};

use crate::cells::tell;
use crate::cluster::{Cluster, GATE, UNITS};

/// A cluster with one unit of `u`. Also gives the leader of `UNITS`, the follower beside the gateway, and the other follower.
fn beside_a_follower() -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::new();
    let mut replicas = UNITS;
    replicas.sort_by_key(|&node| node != cluster.leader(UNITS));
    assert_eq!(cluster.ask("increment u a"), "Done");
    restart_gateway_beside(&mut cluster, replicas[1]);
    (cluster, replicas)
}

/// A new gateway pings every replica, and so has heard from those that it can reach.
fn restart_gateway_beside(cluster: &mut Cluster, local: NodeId) {
    cluster.start(GATE);
    let near = Near((0..GATE).map(|id| if id == local { Distance::SameMachine } else { Distance::Far }).collect());
    tell(cluster, GATE, |node| node.set_near(near));
    cluster.wait(30 * MILLISECOND);
}

/// Reads `u`, and says whether that took no resend.
fn count(cluster: &mut Cluster) -> (String, bool) {
    let resends = cluster.figure(GATE, "resends");
    (cluster.ask("count u"), cluster.figure(GATE, "resends") == resends)
}

#[test]
fn a_read_through_a_follower_needs_no_message_from_the_leader_to_its_followers() {
    let (mut cluster, [leader, local, other]) = beside_a_follower();
    cluster.cut_links.extend([(GATE, leader), (leader, local), (leader, other)]);
    assert_eq!(count(&mut cluster), ("Units([1])".into(), true));
}

#[test]
fn only_the_first_read_waits_for_a_follower_that_cannot_reach_its_leader() {
    let (mut cluster, [leader, local, _]) = beside_a_follower();
    cluster.cut_links.insert((local, leader));
    assert_eq!([(); 2].map(|()| count(&mut cluster)), [false, true].map(|is_prompt| ("Units([1])".into(), is_prompt)));
}

#[test]
fn a_follower_that_has_elected_another_leader_does_not_confirm_a_read_for_the_one_that_slept() {
    let (mut cluster, [old, local, other]) = beside_a_follower();
    cluster.pause(old, |cluster| {
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("increment u b"), "Done");
    });
    cluster.cut_off.extend([local, other]);
    restart_gateway_beside(&mut cluster, local);
    assert!(cluster.status(old).leader);
    cluster.cut_off.remove(&local);
    assert_eq!(cluster.ask("count u"), "Units([2])");
}

#[test]
fn a_late_copy_of_a_passed_read_answers_no_later_read_at_a_leader_that_was_replaced() {
    let (mut cluster, [old, local, other]) = beside_a_follower();
    cluster.history.clear();
    assert_eq!(cluster.ask("count u"), "Units([1])");
    let passed = Vec::from_iter(cluster.history.iter().filter(|it| (it.0, it.1) == (local, old)).cloned());
    cluster.pause(old, |cluster| {
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("increment u b"), "Done");
    });
    cluster.cut_links.extend([local, other].into_iter().flat_map(|node| [(old, node), (GATE, node)]));
    [local, other].into_iter().for_each(|node| cluster.kill(node));
    restart_gateway_beside(&mut cluster, local);
    let read = cluster.send("count u");
    assert!(cluster.status(old).leader);
    cluster.deliver_again(passed);
    assert_eq!(cluster.answer(read), "503");
}
