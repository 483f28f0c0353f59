//! Followers that carry messages to and from their leader, for a node that cannot reach it.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, UNITS};
use crate::stocked;

#[test]
fn deduplication_records_are_reclaimed_although_two_leaders_cannot_reach_each_other() {
    let mut cluster = stocked(20);
    let (flows, units) = (cluster.leader(FLOWS), cluster.leader(UNITS));
    cluster.cut_links.extend([(flows, units), (units, flows)]);
    (0..20).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 1")), "sealed "));
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.figure(flows, "workflows_in_flight"), 0);
    assert_eq!(UNITS.map(|node| cluster.figure(node, "dedup_records")), [0; 3]);
}

/// A forwarded request needs no credits. If followers resent it too, a slow leader would be sent ever more.
#[test]
fn a_follower_forwards_each_request_once_and_still_relays_a_late_reply() {
    let mut cluster = stocked(1);
    let [leader, follower, other] = UNITS;
    cluster.cut_from_gateway.extend([leader, other]);
    cluster.disconnect(&[leader], &[follower]);
    let (count, resends) = (cluster.send("count u"), cluster.figure(follower, "resends"));
    cluster.run_until(|cluster| cluster.figure(follower, "rpcs_in_flight") > 0);
    cluster.disconnect(&[GATE], &[follower]);
    cluster.wait(250 * MILLISECOND);
    assert_eq!(cluster.figure(follower, "resends"), resends);
    cluster.deliver_lost(leader, follower);
    assert_eq!(cluster.answer(count), "Units([1])");
}

#[test]
fn a_heavy_load_is_served_although_two_leaders_cannot_reach_each_other() {
    for directions in [0..2, 0..1, 1..2] {
        let mut cluster = stocked(1000);
        let (flows, units) = (cluster.leader(FLOWS), cluster.leader(UNITS));
        cluster.cut_links.extend(&[(flows, units), (units, flows)][directions]);
        let mut buys = Vec::new();
        for round in 0..10 {
            buys.extend((0..100).map(|n| cluster.send(&format!("buy k{round}-{n} 1"))));
            cluster.wait(100 * MILLISECOND);
        }
        let sent_at = cluster.now;
        let served = buys.into_iter().filter(|&id| cluster.answer(id) == "sealed ").count();
        assert!(served == 1000 && cluster.now < sent_at + SECOND, "workflows are not served: {served} in the end");
    }
}

#[test]
fn a_relay_is_given_up_when_it_dies_and_when_the_leader_can_be_reached_again() {
    let (mut cluster, [leader, followers @ ..]) = (stocked(1), UNITS);
    cluster.cut_from_gateway.insert(leader);
    let relay_of = |cluster: &mut Cluster| {
        (0..2).for_each(|_| assert_eq!(cluster.ask("count u"), "Units([1])"));
        cluster.drain();
        cluster.history.clear();
        let began = cluster.now;
        assert_eq!((cluster.ask("count u").as_str(), cluster.now), ("Units([1])", began));
        followers.into_iter().find(|&node| !cluster.packets(&[GATE], &[node]).is_empty())
    };
    let first = relay_of(&mut cluster).unwrap();
    cluster.cut_off.insert(first);
    assert!(relay_of(&mut cluster).is_some_and(|second| second != first));
    cluster.cut_from_gateway.clear();
    cluster.wait(SECOND);
    assert_eq!(relay_of(&mut cluster), None);
}

#[test]
fn workflows_that_wait_behind_a_relay_hold_no_credits() {
    let mut cluster = stocked(1);
    let leader = cluster.leader(FLOWS);
    cluster.cut_from_gateway.insert(leader);
    assert_eq!(cluster.ask("pay first 1"), "Done");
    (0..1000).for_each(|n| _ = cluster.send(&format!("ship k{n} 1")));
    cluster.wait(3 * SECOND);
    let began = cluster.now;
    assert_eq!((cluster.ask("pay second 1").as_str(), cluster.now), ("Done", began));
}
