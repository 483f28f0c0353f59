//! A member that needs a snapshot gets one, however much is written meanwhile.

use std::ops::Range;

use becalm_node::{Input, Layout, Micros, SECOND};

use crate::cluster::{Cluster, Data, UNITS};

#[test]
fn a_replaced_member_catches_up_although_the_snapshot_outlasts_the_retained_log() {
    let mut cluster = Cluster::tuned(|tuning| tuning.bucket_bits = 8);
    (0..1000).for_each(|n| assert_eq!(cluster.ask(&format!("increment u{} {n}", n % 10)), "Done"));
    cluster.restart_with(UNITS[1], Data::default());
    for n in 0..1000 {
        assert_eq!(cluster.ask(&format!("increment u{} x{n}", n % 10)), "Done");
        cluster.wait(SECOND / 200);
    }
    assert!(cluster.status(UNITS[1]).ready && cluster.status(UNITS[0]).lagging.is_empty());

    cluster.kill(UNITS[0]);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.leader(UNITS), UNITS[1]);
    for n in 0..1000 {
        assert_eq!(cluster.ask(&format!("increment u{} x{n}", n % 10)), "Done");
    }
    (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("count u{n}")), "Units([200])"));
}

/// The other members got their first state as a snapshot, and for a while the leader keeps its log from there.
const FOUNDING_PINS: Micros = 6 * SECOND;

#[test]
fn the_log_in_memory_keeps_what_fits_its_budget() {
    let mut cluster = crate::stocked(50);
    cluster.wait(FOUNDING_PINS);
    // The budget is 1,000 bytes, and an entry costs about 200.
    UNITS.into_iter().for_each(|node| assert!((4..=5).contains(&cluster.figure(node, "log_entries"))));
}

#[test]
fn a_leader_keeps_only_ten_thousand_entries_that_every_member_has() {
    let mut cluster = Cluster::tuned(|tuning| (tuning.retained_bytes, tuning.log_bytes) = (1 << 30, 1 << 30));
    (0..10_500).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster.wait(FOUNDING_PINS);
    assert_eq!(cluster.figure(cluster.leader(UNITS), "log_entries"), 10_000);
}

#[test]
fn a_fetch_that_is_held_up_keeps_its_log_for_a_while_and_makes_up_for_it_in_a_few_chunks() {
    for (pause, is_kept) in [(SECOND, true), (6 * SECOND, false)] {
        let mut cluster = Cluster::tuned(|tuning| tuning.chunk_bytes = 450);
        let [leader, new, _] = UNITS;
        // A chunk is known by its size.
        let chunks = |cluster: &Cluster| cluster.packets(&[leader], &[new]).iter().filter(|&&size| size > 300).count();
        increment(&mut cluster, 0..100);
        cluster.wait(FOUNDING_PINS);
        cluster.history.clear();
        cluster.restart_with(new, Data::default());
        cluster.run_until(|cluster| chunks(cluster) == 3);
        assert!(!cluster.status(new).ready, "a fourth chunk is still to come");
        cluster.cut_off.insert(new);
        increment(&mut cluster, 100..300);
        cluster.wait(pause);
        assert_eq!(cluster.figure(leader, "log_entries") >= 200, is_kept);

        cluster.cut_off.clear();
        cluster.history.clear();
        cluster.run_until(|cluster| cluster.status(new).ready);
        assert!(cluster.packets(&[leader], &[new]).len() < 15, "{:?}", cluster.packets(&[leader], &[new]));
    }
}

/// The writes are to a counter whose keys come before those that have been fetched, and they take several chunks.
#[test]
fn a_fetch_gains_on_more_writes_than_fit_in_one_chunk() {
    let (mut cluster, [leader, new, _]) = (Cluster::tuned(|tuning| tuning.chunk_bytes = 450), UNITS);
    let ranges = Layout::new(1, 0, vec![vec![Vec::new(); 64]], 0, |_| 1);
    let range_of = |key: &str| ranges.shard_of(0, key.as_bytes());
    let earlier = (0..1000).map(|n| format!("c{n}")).find(|key| range_of(key) < range_of("u")).unwrap();
    let chunks = |cluster: &Cluster| cluster.packets(&[leader], &[new]).iter().filter(|&&size| size > 300).count();
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster.wait(FOUNDING_PINS);
    cluster.history.clear();
    cluster.restart_with(new, Data::default());
    cluster.run_until(|cluster| chunks(cluster) == 3);
    assert!(!cluster.status(new).ready, "a fourth chunk is still to come");
    cluster.cut_off.insert(new);
    (0..200).for_each(|n| assert_eq!(cluster.ask(&format!("increment {earlier} {n:0150}")), "Done"));
    cluster.wait(SECOND);

    cluster.cut_off.clear();
    cluster.history.clear();
    cluster.run_until(|cluster| cluster.status(new).ready);
    let packets = cluster.packets(&[leader], &[new]);
    assert!(chunks(&cluster) > 2 && packets.len() < 15, "{packets:?}");
}

#[test]
fn a_repeated_fetch_does_not_let_go_of_the_log_after_its_first_answer() {
    let (mut cluster, [leader, new, _]) = (Cluster::tuned(|tuning| tuning.chunk_bytes = 100_000), UNITS);
    increment(&mut cluster, 0..100);
    cluster.wait(FOUNDING_PINS);
    cluster.restart_with(new, Data::default());
    cluster.history.clear();
    cluster.run_until(|cluster| cluster.packets(&[leader], &[new]).iter().any(|&size| size > 1000));
    cluster.cut_off.insert(new);
    increment(&mut cluster, 100..300);
    let sent = cluster.history.iter().filter(|packet| (packet.0, packet.1) == (new, leader));
    for (from, _, bytes) in sent.cloned().collect::<Vec<_>>() {
        cluster.input(leader, Input::Packet { from, bytes: &bytes });
    }
    cluster.wait(SECOND);
    assert!(cluster.figure(leader, "log_entries") >= 200);
}

#[test]
fn a_late_copy_of_an_earlier_fetch_does_not_let_go_of_the_log() {
    let (mut cluster, [leader, new, _]) = (Cluster::tuned(|tuning| tuning.chunk_bytes = 450), UNITS);
    let chunks = |cluster: &Cluster| cluster.packets(&[leader], &[new]).iter().filter(|&&size| size > 300).count();
    increment(&mut cluster, 0..100);
    cluster.wait(FOUNDING_PINS);
    cluster.history.clear();
    cluster.restart_with(new, Data::default());
    cluster.run_until(|cluster| chunks(cluster) == 1);
    let early = Vec::from_iter(cluster.history.iter().filter(|it| (it.0, it.1) == (new, leader)).cloned());
    cluster.run_until(|cluster| chunks(cluster) == 3);
    assert!(!cluster.status(new).ready, "a fourth chunk is still to come");
    cluster.cut_off.insert(new);
    increment(&mut cluster, 100..300);
    for (from, _, bytes) in early {
        cluster.input(leader, Input::Packet { from, bytes: &bytes });
    }
    cluster.wait(SECOND);
    assert!(cluster.figure(leader, "log_entries") >= 200);
}

/// The leader offers a snapshot again before it hears that the member has installed the first.
#[test]
fn a_member_that_can_follow_the_log_is_sent_no_second_snapshot() {
    let (mut cluster, [leader, new, _]) = (Cluster::tuned(|tuning| tuning.chunk_bytes = 100_000), UNITS);
    let has_sent_a_snapshot = |cluster: &Cluster| cluster.packets(&[leader], &[new]).iter().any(|&size| size > 1000);
    increment(&mut cluster, 0..100);
    cluster.wait(FOUNDING_PINS);
    cluster.restart_with(new, Data::default());
    cluster.history.clear();
    cluster.run_until(has_sent_a_snapshot);
    cluster.disconnect(&[new], &[leader]);
    increment(&mut cluster, 100..102);
    cluster.wait(SECOND * 6 / 10);

    cluster.cut_links.clear();
    cluster.history.clear();
    let latest_first = cluster.lost.drain(..).rev().collect();
    cluster.deliver_again(latest_first);
    cluster.run_until(|cluster| cluster.status(new).log_ends == cluster.status(leader).log_ends);
    cluster.wait(SECOND);
    assert!(!has_sent_a_snapshot(&cluster));
}

#[test]
fn a_member_whose_word_of_a_snapshot_is_lost_does_not_fetch_all_of_another() {
    let (mut cluster, [leader, new, _]) = (Cluster::tuned(|tuning| tuning.chunk_bytes = 450), UNITS);
    let chunks = |cluster: &Cluster| cluster.packets(&[leader], &[new]).iter().filter(|&&size| size > 300).count();
    increment(&mut cluster, 0..100);
    cluster.wait(FOUNDING_PINS);
    cluster.history.clear();
    cluster.restart_with(new, Data::default());
    cluster.run_until(|cluster| cluster.status(new).log_ends[0].1 > 0);
    cluster.disconnect(&[new], &[leader]);
    increment(&mut cluster, 100..102);
    cluster.wait(SECOND * 6 / 10);

    cluster.cut_links.clear();
    cluster.history.clear();
    cluster.run_until(|cluster| cluster.status(new).log_ends == cluster.status(leader).log_ends);
    assert!(chunks(&cluster) <= 2, "{:?}", cluster.packets(&[leader], &[new]));
}

#[test]
fn a_follower_whose_clock_has_stopped_does_not_keep_all_of_its_log() {
    let (mut cluster, [_, follower, _]) = (Cluster::tuned(|tuning| tuning.log_bytes = 1 << 30), UNITS);
    cluster.fast.insert(follower, 3600 * SECOND);
    // The log may grow to 8 MiB, and each of these entries has over 10 KB.
    for n in 0..1500 {
        let before = cluster.now;
        assert_eq!(cluster.ask(&format!("increment u {n:010000}")), "Done");
        *cluster.fast.get_mut(&follower).unwrap() -= cluster.now - before;
    }
    assert!(cluster.figure(follower, "consensus_entries") >= 1400);
    assert!(cluster.figure(follower, "log_entries") < 1000);
}

fn increment(cluster: &mut Cluster, numbers: Range<u32>) {
    numbers.for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"))
}

#[test]
fn a_replica_whose_clock_has_stopped_catches_up() {
    for is_stopped in [false, true] {
        let (mut cluster, [_, new, _]) = (Cluster::new(), UNITS);
        cluster.fast.insert(new, 3600 * SECOND);
        increment(&mut cluster, 0..200);
        cluster.restart_with(new, Data::default());
        for _ in 0..3000 {
            cluster.now += SECOND / 50;
            *cluster.fast.get_mut(&new).unwrap() -= if is_stopped { SECOND / 50 } else { 0 };
            (0..=crate::cluster::GATE).for_each(|node| cluster.flush(node));
            cluster.drain();
        }
        let why = if is_stopped { "the replica waits for its clock" } else { "the control has failed" };
        assert!(cluster.status(new).ready, "{why}");
        assert_eq!(cluster.status(new).clock_is_slow, is_stopped);
    }
}
