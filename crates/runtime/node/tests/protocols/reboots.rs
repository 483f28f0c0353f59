//! After a boot a replica cannot tell an intact disk from a reverted one, and counts only once its peers or an operator have.

use becalm_node::{Continuity, Input, MILLISECOND, NodeId, RequestId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};

fn reboot(cluster: &mut Cluster, nodes: impl IntoIterator<Item = NodeId>) {
    for node in nodes {
        cluster.next_starts.insert(node, Continuity::Unknown);
        cluster.start(node);
    }
}

/// The power fails as soon as `bad` and one peer have acknowledged the request, and `bad` is reverted to just before it.
fn revert_after(cluster: &mut Cluster, request: &str, bad: NodeId, behind: NodeId) {
    cluster.kill(behind);
    cluster.wait(3 * SECOND);
    let (data, anchor) = (cluster.data(bad), cluster.anchors[&bad]);
    assert_eq!(cluster.ask(request), "Done");
    cluster.cut_off.extend(0..=GATE);
    cluster.drain();
    (0..=GATE).for_each(|node| cluster.kill(node));
    cluster.cut_off.clear();
    cluster.anchors.insert(bad, anchor);
    cluster.put_data(bad, data);
}

#[test]
fn a_reverted_replica_waits_for_its_silent_peer_through_any_time_and_any_restarts() {
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 200);
    revert_after(&mut cluster, "add k a", SETS[0], SETS[2]);
    (0..=GATE).filter(|node| !SETS[..2].contains(node)).for_each(|node| cluster.start(node));
    reboot(&mut cluster, [SETS[0]]);
    for _ in 0..8 {
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask("read k"), "503");
        assert!(cluster.status(SETS[0]).problems().contains(&("disk_unconfirmed", 1)));
        cluster.start(SETS[0]);
    }
    cluster.start(SETS[1]);
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open a");
}

#[test]
fn a_reverted_replica_that_no_peer_can_expose_has_the_add_again_before_it_counts() {
    for continuity in [Continuity::Unknown, Continuity::Vouched] {
        let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 1 << 20);
        revert_after(&mut cluster, "add k a", SETS[0], SETS[2]);
        let incarnation = cluster.anchors[&SETS[0]].incarnation;
        cluster.next_starts.insert(SETS[0], continuity);
        cluster.start(SETS[0]);
        reboot(&mut cluster, SETS[1]..=GATE);
        cluster.run_until(|cluster| cluster.status(SETS[0]).ready && cluster.status(SETS[2]).ready);
        cluster.kill(SETS[1]);
        assert_eq!((cluster.ask("read k").as_str(), cluster.anchors[&SETS[0]].incarnation), ("open a", incarnation));
    }
}

#[test]
fn a_reverted_member_elects_no_leader_that_lacks_what_it_had_acknowledged() {
    for (bad, behind) in UNITS.into_iter().flat_map(|bad| UNITS.map(|it| (bad, it))).filter(|it| it.0 != it.1) {
        let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 1 << 20);
        revert_after(&mut cluster, "increment u 1", bad, behind);
        reboot(&mut cluster, 0..=GATE);
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask("count u"), "Units([1])", "{bad} was reverted, and {behind} was behind");
    }
}

#[test]
fn two_reverted_disks_of_five_do_not_confirm_each_other_and_all_four_peers_confirm_one() {
    let five = [SETS[0], SETS[1], SETS[2], GATE + 1, GATE + 2];
    let mut cluster = Cluster::with_shards(1, vec![vec![five.into()], vec![FLOWS.into()], vec![UNITS.into()]]);
    cluster.kill(five[4]);
    let (data, anchor) = (cluster.data(five[1]), cluster.anchors[&five[1]]);
    revert_after(&mut cluster, "add k a", five[0], five[3]);
    cluster.anchors.insert(five[1], anchor);
    cluster.put_data(five[1], data);
    (FLOWS[0]..=five[4]).for_each(|node| cluster.start(node));
    reboot(&mut cluster, [five[0], five[1]]);
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("read k"), "503");
    assert!(five[..2].iter().all(|&node| cluster.status(node).disk_unconfirmed));

    cluster.start(five[2]);
    cluster.quiesce();
    cluster.kill(five[4]);
    reboot(&mut cluster, [five[0]]);
    cluster.wait(3 * SECOND);
    assert_eq!((cluster.status(five[0]).disk_unconfirmed, cluster.ask("read k").as_str()), (true, "open a"));
    cluster.start(five[4]);
    cluster.wait(3 * SECOND);
    assert_eq!((cluster.status(five[0]).ready, cluster.ask("read k").as_str()), (true, "open a"));
}

#[test]
fn after_a_power_cut_every_replica_counts_again_in_its_incarnation() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    let before = SETS.map(|node| cluster.anchors[&node].incarnation);
    reboot(&mut cluster, 0..=GATE);
    cluster.wait(600 * MILLISECOND);
    assert_eq!(SETS.map(|node| cluster.status(node).ready), [true; 3]);
    cluster.quiesce();
    assert_eq!(SETS.map(|node| cluster.anchors[&node].incarnation), before);
}

#[test]
fn a_peer_that_is_dead_or_blank_confirms_nothing_and_an_operator_does() {
    for is_blank in [false, true] {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask("add k a"), "Done");
        cluster.kill(SETS[2]);
        reboot(&mut cluster, [SETS[0], SETS[1]]);
        if is_blank {
            cluster.restart_with(SETS[2], Data::default());
        }
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask("read k"), "503");
        cluster.input(SETS[0], Input::TrustDisk);
        cluster.wait(SECOND);
        cluster.next_starts.insert(SETS[1], Continuity::Vouched);
        SETS[..2].iter().for_each(|&node| cluster.start(node));
        cluster.wait(2 * SECOND);
        assert_eq!(cluster.ask("read k"), "open a");
    }
}

#[test]
fn a_log_that_is_damaged_after_a_forced_recovery_does_not_take_its_replica_into_the_former_history() {
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 1 << 20);
    assert_eq!(cluster.ask("add k a"), "Done");
    let damaged = SETS.map(|node| cluster.anchors[&node].position);
    for &node in &SETS[1..] {
        cluster.anchors.remove(&node);
        cluster.start(node);
    }
    cluster.found(SETS[0]);
    for (node, damaged) in SETS.into_iter().zip(damaged) {
        cluster.quiesce();
        let mut data = cluster.data(node);
        data.log.split_off(&damaged);
        cluster.restart_with(node, data);
        cluster.wait(5 * SECOND);
        assert!(!cluster.status(node).another_history && cluster.status(node).ready);
    }
}

/// `bad` alone is reached by `callers`, which then lose it. Its disk goes back to before `request`, and its peers confirm it.
fn revert_a_voter(cluster: &mut Cluster, callers: &[NodeId], request: &str, bad: NodeId) -> RequestId {
    let (peers, outsiders) = (SETS.map(|it| if it == bad { NodeId::MAX } else { it }), Vec::from_iter(FLOWS[0]..=GATE));
    cluster.wait(100 * MILLISECOND);
    let (data, anchor) = (cluster.data(bad), cluster.anchors[&bad]);
    cluster.disconnect(&[bad], &peers);
    cluster.disconnect(callers, &peers);
    cluster.disconnect(&[bad], &Vec::from_iter(outsiders.into_iter().filter(|it| !callers.contains(it))));
    let id = cluster.send(request);
    cluster.wait(100 * MILLISECOND);
    // A gateway's add must first pass its check for room.
    if callers == [GATE] {
        cluster.deliver_lost(GATE, SETS[1]);
    }
    assert_ne!(cluster.anchors[&bad].position, anchor.position, "{bad} has voted");
    cluster.kill(bad);
    cluster.cut_links.clear();
    cluster.disconnect(callers, &SETS);
    cluster.anchors.insert(bad, anchor);
    cluster.put_data(bad, data);
    reboot(cluster, [bad]);
    cluster.run_until(|cluster| cluster.status(bad).ready);
    assert_eq!(cluster.anchors[&bad].incarnation, anchor.incarnation, "nobody has exposed it");
    SETS.into_iter().for_each(|it| cluster.disconnect(&[it], &SETS));
    id
}

#[test]
fn a_vote_for_a_fence_does_not_outlive_the_disk_that_gave_it() {
    for is_restarted in [false, true] {
        let ([bad, late, other], mut cluster) = (SETS, Cluster::new());
        assert_eq!([cluster.ask("increment u 1"), cluster.ask("add k a")], ["Done"; 2]);
        let buy = revert_a_voter(&mut cluster, &FLOWS, "buy k 1", bad);
        cluster.cut_from_gateway.insert(late);
        assert_eq!(cluster.ask("add k b"), "Done", "{bad} and {other} have it");
        if is_restarted {
            cluster.start(late);
        }
        cluster.cut_links.retain(|&(from, to)| !(FLOWS.contains(&from) && to == late));
        cluster.wait(SECOND);
        cluster.cut_links.clear();
        cluster.cut_from_gateway.clear();
        cluster.answer(buy);
        cluster.quiesce();
        assert!(cluster.ask("read k").ends_with(" ab"), "{}", cluster.ask("read k"));
    }
}

#[test]
fn nor_does_a_vote_for_a_merge() {
    let ([bad, late, _], mut cluster) = (SETS, Cluster::new());
    assert_eq!(cluster.ask("add k a"), "Done");
    let add = revert_a_voter(&mut cluster, &[GATE], "add k b", bad);
    cluster.cut_links.remove(&(GATE, late));
    assert_eq!(cluster.answer(add), "504", "only {late} has it");
}

#[test]
fn nor_does_an_acknowledgement_that_only_a_leader_of_five_remembers() {
    let five = [UNITS[0], UNITS[1], UNITS[2], GATE + 1, GATE + 2];
    let mut cluster = Cluster::with_shards(1, vec![vec![SETS.into()], vec![FLOWS.into()], vec![five.into()]]);
    let [leader, bad, late, b, c] = five;
    assert_eq!((cluster.ask("increment u 1").as_str(), cluster.leader(UNITS)), ("Done", leader));
    cluster.wait(SECOND);
    let (data, anchor) = (cluster.data(bad), cluster.anchors[&bad]);
    cluster.disconnect(&[bad], &Vec::from_iter((0..=c).filter(|&it| it != leader)));
    cluster.disconnect(&[leader], &[late, b, c]);
    let increment = cluster.send("increment u 2");
    cluster.wait(MILLISECOND);
    cluster.kill(bad);
    cluster.anchors.insert(bad, anchor);
    cluster.put_data(bad, data);
    cluster.pause(leader, |cluster| {
        cluster.cut_links.retain(|link| link.0 != bad);
        cluster.disconnect(&[late, b, c], &[late, b, c]);
        cluster.disconnect(&[bad], &[b, c]);
        reboot(cluster, [bad]);
        cluster.wait(900 * MILLISECOND);
    });
    cluster.disconnect(&[bad], &[leader]);
    cluster.disconnect(&[leader], &[bad]);
    cluster.deliver_lost(leader, late);
    assert_eq!(cluster.answer(increment), "Done");
    cluster.kill(leader);
    cluster.cut_links.clear();
    cluster.cut_off.insert(late);
    cluster.wait(10 * SECOND);
    cluster.cut_off.clear();
    cluster.start(leader);
    cluster.quiesce();
    assert_eq!(cluster.ask("count u"), "Units([2])");
}

#[cfg(feature = "sim")]
#[test]
fn a_merge_that_has_been_forced_is_not_told_full_when_it_starts_again() {
    let five = [SETS[0], SETS[1], SETS[2], GATE + 1, GATE + 2];
    let mut cluster = Cluster::with_shards(1, vec![vec![five.into()], vec![FLOWS.into()], vec![UNITS.into()]]);
    let (bad, late) = (five[0], five[1]);
    assert_eq!(cluster.ask("add k a,b"), "Done");
    cluster.wait(SECOND);
    let (data, anchor) = (cluster.data(bad), cluster.anchors[&bad]);
    cluster.disconnect(&[bad], &Vec::from_iter((0..=GATE + 2).filter(|&it| it != GATE)));
    cluster.disconnect(&five, &[bad]);
    cluster.disconnect(&[GATE], &[bad]);
    assert_eq!(cluster.ask_checked("add k c"), "Done");
    cluster.lost.clear();
    cluster.disconnect(&[GATE], &five);
    let add = cluster.send_checked("add k d");
    cluster.wait(MILLISECOND);
    [bad, five[2]].into_iter().for_each(|it| cluster.deliver_lost(GATE, it));
    cluster.cut_links.retain(|link| link.0 == GATE);
    cluster.disconnect(&[bad], &[GATE]);
    cluster.kill(bad);
    cluster.anchors.insert(bad, anchor);
    cluster.put_data(bad, data);
    reboot(&mut cluster, [bad]);
    cluster.wait(1300 * MILLISECOND);
    five.into_iter().for_each(|it| cluster.disconnect(&[it], &five));
    cluster.deliver_lost(GATE, late);
    cluster.lost.retain(|packet| packet.0 != GATE);
    cluster.cut_links.retain(|link| link.0 != GATE || !five[2..].contains(&link.1));
    let answer = cluster.answer(add);
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!([answer, cluster.ask("read k")], ["Done", "open abcd"]);
}

#[cfg(feature = "sim")]
#[test]
fn a_read_repair_does_not_outlive_the_disk_that_supplied_it() {
    let ([bad, late, other], mut cluster) = (SETS, Cluster::with_groups(1));
    assert_eq!(cluster.ask("add k a,b"), "Done");
    cluster.wait(SECOND);
    let (data, anchor) = (cluster.data(bad), cluster.anchors[&bad]);
    let reader = FLOWS[0];
    cluster.disconnect(&[bad], &Vec::from_iter((0..=GATE).filter(|&it| it != reader)));
    cluster.disconnect(&[late, other, GATE], &[bad]);
    assert_eq!(cluster.ask_checked("add k c"), "Done");
    cluster.lost.clear();
    cluster.disconnect(&[GATE, reader], &[late, other]);
    let add = cluster.send_checked("add k d");
    cluster.wait(MILLISECOND);
    cluster.deliver_lost(GATE, bad);
    cluster.send_to(reader, "read k");
    cluster.wait(10 * MILLISECOND);
    cluster.deliver_lost(reader, late);
    let repair = Vec::from_iter(cluster.lost.extract_if(.., |packet| (packet.0, packet.1) == (reader, late)));
    assert!(!repair.is_empty());
    cluster.kill(reader);
    cluster.kill(bad);
    cluster.cut_links.retain(|link| link.0 == GATE);
    cluster.anchors.insert(bad, anchor);
    cluster.put_data(bad, data);
    reboot(&mut cluster, [bad]);
    cluster.wait(SECOND);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(add), "Full");
    cluster.deliver_again(repair);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("read k"), "open abc");
}

#[test]
fn what_is_pulled_after_a_power_cut_follows_the_writes_that_one_replica_missed_and_not_the_data() {
    let pulled = [200, 2000].map(|keys| {
        let mut cluster = Cluster::tuned(|tuning| (tuning.log_bytes, tuning.bucket_bits) = (1 << 30, 4));
        (0..keys).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
        cluster.quiesce();
        SETS.into_iter().for_each(|node| cluster.input_once(node, Input::Checkpoint));
        // The second add has each replica log that its peers have got beyond their checkpoints.
        for key in ["k0", "k1"] {
            cluster.wait(SECOND);
            assert_eq!(cluster.ask(&format!("add {key} b")), "Done");
        }
        cluster.kill(SETS[2]);
        (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} c")), "Done"));
        SETS.into_iter().for_each(|node| cluster.kill(node));
        reboot(&mut cluster, SETS);
        cluster.run_until(|cluster| SETS.iter().all(|&node| cluster.status(node).ready));
        let pulled = SETS.map(|node| cluster.figure(node, "repair_bytes")).iter().sum::<u64>();
        assert_eq!(SETS.map(|node| cluster.status(node).digest), [cluster.status(SETS[0]).digest; 3]);
        pulled
    });
    assert!(pulled[0] > 0 && pulled[1] < 2 * pulled[0], "{pulled:?}");
}

#[test]
fn a_reverted_replica_pulls_an_add_that_is_not_among_its_peers_recent_entries() {
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 1);
    revert_after(&mut cluster, "add k a", SETS[0], SETS[2]);
    let data = cluster.data(SETS[1]);
    assert!(data.store.keys().any(|key| key.ends_with(b"k")), "the add is in a checkpoint");
    cluster.put_data(SETS[1], Data { hides_recent: true, ..data });
    reboot(&mut cluster, 0..=GATE);
    cluster.run_until(|cluster| cluster.status(SETS[0]).ready && cluster.status(SETS[2]).ready);
    cluster.kill(SETS[1]);
    assert_eq!(cluster.ask("read k"), "open a");
}
