//! What must outlast a change of leader, and what must not.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};

#[test]
fn a_member_that_restarts_between_two_candidates_does_not_vote_for_both() {
    let mut cluster = Cluster::new();
    let [voter, first, second] = UNITS;
    cluster.cut(&UNITS, &UNITS);
    cluster.wait(3 * SECOND);
    cluster.lost.retain(|packet| packet.0 != voter);
    // Both learn that they could win, and so stand in the same term.
    for candidate in [first, second] {
        cluster.deliver_lost(candidate, voter);
        cluster.deliver_lost(voter, candidate);
    }
    cluster.deliver_lost(first, voter);
    cluster.deliver_lost(voter, first);
    cluster.start(voter);
    cluster.wait(400 * MILLISECOND);
    for (candidate, leads) in [(second, false), (first, true)] {
        for _ in 0..5 {
            cluster.deliver_lost(candidate, voter);
            cluster.deliver_lost(voter, candidate);
        }
        assert_eq!(cluster.status(candidate).leader, leads);
    }
}

#[test]
fn only_the_leader_that_first_sends_a_merge_may_say_that_its_key_is_full() {
    let mut cluster = Cluster::new();
    cluster.cut(&FLOWS, &SETS);
    let pay = cluster.send("pay k 1");
    cluster.wait(SECOND);
    ["a", "b", "c"].iter().for_each(|fact| assert_eq!(cluster.ask(&format!("add k {fact}")), "Done"));
    cluster.kill(cluster.leader(FLOWS));
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(pay), cluster.ask("read k")], ["Done", "open abcpaid"]);

    ["a", "b", "c"].iter().for_each(|fact| assert_eq!(cluster.ask(&format!("add j {fact}")), "Done"));
    assert_eq!([cluster.ask("pay j 1"), cluster.ask("read j")], ["Full", "open abc"]);
}

#[test]
fn a_leader_that_steps_down_drops_the_work_of_its_workflows() {
    let mut cluster = Cluster::new();
    let old = cluster.leader(FLOWS);
    cluster.cut(&FLOWS, &SETS);
    cluster.send("pay k 1");
    cluster.wait(SECOND);
    assert_eq!(cluster.figure(old, "jobs"), 1);
    cluster.cut(&FLOWS, &[old]);
    cluster.wait(3 * SECOND);
    assert_eq!((cluster.status(old).leader, cluster.figure(old, "jobs")), (false, 0));
}
