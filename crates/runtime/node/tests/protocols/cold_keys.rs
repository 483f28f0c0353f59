//! Keys that the store can only read from the disk. The host fetches them, and nothing else waits meanwhile.

use becalm_node::{Input, MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, Data, GATE, SETS, UNITS};

/// Restarts these nodes with all of their data in a store whose every key is cold.
fn chill(cluster: &mut Cluster, nodes: [NodeId; 3]) {
    checkpoint(cluster, nodes);
    nodes.into_iter().for_each(|node| cluster.restart_with(node, Data { slow: true, ..cluster.data(node) }));
    cluster.quiesce();
}

fn checkpoint(cluster: &mut Cluster, nodes: [NodeId; 3]) {
    nodes.into_iter().for_each(|node| cluster.input_once(node, Input::Checkpoint));
    cluster.wait(10 * MILLISECOND);
}

fn end_hung_fetches(cluster: &mut Cluster) {
    cluster.fetches_hang = false;
    for (node, key, value) in std::mem::take(&mut cluster.hung_fetches) {
        cluster.input_once(node, Input::Fetched { key: &key, value: Some(&value) });
    }
    for (node, name) in std::mem::take(&mut cluster.hung_ranges) {
        cluster.input_once(node, Input::Fetched { key: &name, value: None });
    }
    cluster.wait(10 * MILLISECOND);
}

#[test]
fn requests_for_one_cold_key_share_a_fetch_and_are_not_resent_meanwhile() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    chill(&mut cluster, SETS);
    cluster.fetches_hang = true;
    let resends = cluster.figure(GATE, "resends");
    let reads = Vec::from_iter((0..20).map(|_| cluster.send("read k")));
    cluster.wait(300 * MILLISECOND);
    assert_eq!((cluster.hung_fetches.len(), cluster.figure(GATE, "resends")), (3, resends));
    end_hung_fetches(&mut cluster);
    assert!(reads.into_iter().all(|id| cluster.answer_so_far(id).as_deref() == Some("open a")));
    assert_eq!(SETS.map(|node| cluster.figure(node, "fetch_bytes")), [0; 3]);
}

#[test]
fn a_fetched_value_is_not_read_from_the_store_again() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    chill(&mut cluster, SETS);
    cluster.fetches_hang = true;
    let read = cluster.send("read k");
    cluster.wait(10 * MILLISECOND);
    for (node, key, _) in &cluster.hung_fetches {
        cluster.disks[node].0.borrow_mut().store.remove(key);
    }
    end_hung_fetches(&mut cluster);
    assert_eq!(cluster.answer(read), "open a");
}

#[test]
fn one_replica_whose_disk_hangs_delays_no_read() {
    let mut cluster = Cluster::new();
    (0..6).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
    checkpoint(&mut cluster, SETS);
    cluster.restart_with(SETS[0], Data { slow: true, ..cluster.data(SETS[0]) });
    cluster.quiesce();
    cluster.fetches_hang = true;
    for n in 0..6 {
        let read = cluster.send(&format!("read k{n}"));
        cluster.wait(MILLISECOND);
        assert_eq!(cluster.answer_so_far(read).as_deref(), Some("open a"));
    }
    assert!(!cluster.hung_fetches.is_empty());
}

#[test]
fn a_cached_counter_is_read_while_a_wave_of_others_waits_for_the_disk() {
    let mut cluster = crate::stocked(1);
    chill(&mut cluster, UNITS);
    assert_eq!(cluster.ask("count u"), "Units([1])");
    cluster.fetches_hang = true;
    for wave in 0..20 {
        let count = cluster.send("count u");
        (0..250).for_each(|n| _ = cluster.send(&format!("count u{wave}-{n}")));
        cluster.wait(50 * MILLISECOND);
        assert_eq!(cluster.answer_so_far(count).as_deref(), Some("Units([1])"), "wave {wave}");
    }
    assert_eq!(cluster.hung_fetches.len(), 5000);
}

#[test]
fn what_waits_for_the_disk_is_bounded_and_what_was_dropped_is_sent_again() {
    let mut cluster = Cluster::new();
    chill(&mut cluster, SETS);
    cluster.fetches_hang = true;
    let reads = Vec::from_iter((0..500).map(|n| cluster.send(&format!("read {n:04000}"))));
    cluster.wait(100 * MILLISECOND);
    assert!(cluster.hung_fetches.len() < 3 * 500);
    assert!(SETS.iter().all(|&node| (4 << 20..5 << 20).contains(&cluster.figure(node, "fetch_bytes"))));
    end_hung_fetches(&mut cluster);
    cluster.wait(SECOND / 2);
    assert!(reads.into_iter().all(|id| cluster.answer_so_far(id).as_deref() == Some("open ")));
}

#[test]
fn neither_a_repair_nor_a_new_disk_has_a_replica_scan_cold_buckets_until_they_are_fetched() {
    for is_blank in [false, true] {
        let mut cluster = Cluster::new();
        chill(&mut cluster, SETS);
        cluster.kill(SETS[2]);
        (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
        cluster.fetches_hang = true;
        let scanned = |cluster: &Cluster| SETS[..2].iter().map(|&it| cluster.figure(it, "repair_bytes")).sum::<u64>();
        let before = scanned(&cluster);
        cluster.restart_with(
            SETS[2],
            Data { slow: false, ..if is_blank { Data::default() } else { cluster.data(SETS[2]) } },
        );
        cluster.wait(5 * SECOND);
        assert!(scanned(&cluster) == before && !cluster.hung_ranges.is_empty());
        assert_eq!(cluster.ask("read k0"), "open a");
        end_hung_fetches(&mut cluster);
        cluster.quiesce();
        assert_eq!(cluster.status(SETS[2]).digest, cluster.status(SETS[0]).digest);
    }
}

#[test]
fn a_leader_whose_reads_hang_gives_way_and_says_so_until_they_end() {
    let mut cluster = crate::stocked(1);
    chill(&mut cluster, UNITS);
    cluster.wait(SECOND);
    let stuck = cluster.leader(UNITS);
    UNITS.iter().for_each(|node| cluster.disks[node].0.borrow_mut().slow = *node == stuck);
    cluster.fetches_hang = true;
    let (count, began) = (cluster.send("count u"), cluster.now);
    assert_eq!(cluster.answer(count), "Units([1])");
    assert!(cluster.now - began <= 1500 * MILLISECOND, "it took {} µs", cluster.now - began);
    cluster.wait(60 * SECOND);
    let status = cluster.status(stuck);
    assert!(!status.leader && status.disk_slow && status.disk_reads_hang);

    end_hung_fetches(&mut cluster);
    cluster.wait(6 * SECOND);
    assert!(!cluster.status(stuck).disk_slow && !cluster.status(stuck).disk_reads_hang);
}

#[test]
fn a_leader_keeps_its_place_while_its_reads_wait_in_a_queue_that_moves() {
    let mut cluster = crate::stocked(1);
    chill(&mut cluster, UNITS);
    let leader = cluster.leader(UNITS);
    cluster.fetches_hang = true;
    (0..100).for_each(|n| _ = cluster.send(&format!("count u{n}")));
    for _ in 0..30 {
        cluster.wait(100 * MILLISECOND);
        let (node, key, value) = cluster.hung_fetches.pop().unwrap();
        cluster.input_once(node, Input::Fetched { key: &key, value: Some(&value) });
        assert!(cluster.status(leader).leader && !cluster.status(leader).disk_slow);
    }
}
