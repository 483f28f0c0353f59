//! A replica's sure time outlasts restarts, and is never fast, whatever one clock says and whichever disk it has.

use becalm_node::{Input, MILLISECOND, Micros, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, SETS};

const YEAR: Micros = 365 * 86_400 * SECOND;
/// The most that the count can gain on the true time over any span, in these tests' network without delays.
const ONE_STEP: Micros = 500 * MILLISECOND;

fn sure(cluster: &Cluster, node: NodeId) -> Micros {
    cluster.figure(node, "sure_time_milliseconds") * MILLISECOND
}

/// Gives each replica's gain while `meanwhile` runs, having checked that none has gained more than the true time.
#[track_caller]
fn gains(cluster: &mut Cluster, shard: [NodeId; 3], meanwhile: impl FnOnce(&mut Cluster)) -> [Micros; 3] {
    let (began, before) = (cluster.now, shard.map(|node| sure(cluster, node)));
    meanwhile(cluster);
    let gains = std::array::from_fn(|index| sure(cluster, shard[index]).saturating_sub(before[index]));
    let passed = cluster.now - began;
    assert!(gains.iter().all(|&gain| gain <= passed + ONE_STEP), "gained {gains:?} µs in {passed}");
    gains
}

#[track_caller]
fn assert_each_gained(gains: [Micros; 3], seconds: u64) {
    assert!(gains.iter().all(|&gain| gain >= seconds * SECOND), "gained only {gains:?} µs");
}

fn restart_all(cluster: &mut Cluster, shard: [NodeId; 3]) {
    shard.into_iter().for_each(|node| cluster.start(node));
}

#[test]
fn sure_time_keeps_up_with_the_true_time_in_a_shard_with_or_without_groups() {
    for shard in [SETS, FLOWS] {
        assert_each_gained(gains(&mut Cluster::new(), shard, |cluster| cluster.wait(300 * SECOND)), 297);
    }
}

#[test]
fn an_idle_replica_loses_at_most_a_minute_of_sure_time_by_a_restart() {
    for shard in [SETS, FLOWS] {
        let gains = gains(&mut Cluster::new(), shard, |cluster| {
            cluster.wait(170 * SECOND);
            restart_all(cluster, shard);
        });
        assert_each_gained(gains, 110);
    }
}

/// The logs of these tests are so short that most of these restarts begin from a checkpoint.
#[test]
fn a_busy_replica_loses_at_most_a_second_of_sure_time_by_a_restart() {
    let mut cluster = Cluster::new();
    for round in 0..40 {
        for add in 0..round % 7 + 3 {
            cluster.wait(700 * MILLISECOND);
            assert_eq!(cluster.ask(&format!("add k{round}-{add} a")), "Done");
        }
        cluster.drain();
        let before = SETS.map(|node| sure(&cluster, node));
        restart_all(&mut cluster, SETS);
        for (node, before) in SETS.into_iter().zip(before) {
            let after = sure(&cluster, node);
            assert!(after <= before && before <= after + SECOND, "round {round}: {before} µs became {after}");
        }
        cluster.quiesce();
    }
}

#[test]
fn sure_time_does_not_count_an_outage_or_clocks_that_are_set_during_it() {
    for (before, after) in [(0, YEAR), (YEAR, 0)] {
        let mut cluster = Cluster::new();
        cluster.fast.extend(SETS.map(|node| (node, before)));
        cluster.wait(10 * SECOND);
        let gains = gains(&mut cluster, SETS, |cluster| {
            SETS.into_iter().for_each(|node| cluster.kill(node));
            cluster.wait(100 * SECOND);
            cluster.fast.extend(SETS.map(|node| (node, after)));
            restart_all(cluster, SETS);
            cluster.wait(100 * SECOND);
        });
        assert_each_gained(gains, 85);
        assert!(gains.iter().all(|&gain| gain <= 100 * SECOND), "{gains:?}");
    }
}

#[test]
fn one_clock_that_runs_fast_or_keeps_leaping_makes_no_sure_time_fast() {
    for leap in [100 * MILLISECOND, YEAR] {
        let gains = gains(&mut Cluster::new(), SETS, |cluster| {
            for _ in 0..300 {
                *cluster.fast.entry(SETS[0]).or_default() += leap;
                cluster.wait(200 * MILLISECOND);
            }
        });
        assert_each_gained(gains, 30);
    }
}

#[test]
fn a_leap_of_every_clock_at_once_adds_at_most_one_step_of_sure_time() {
    let gains = gains(&mut Cluster::new(), SETS, |cluster| {
        cluster.fast.extend(SETS.map(|node| (node, YEAR)));
        cluster.wait(10 * SECOND);
    });
    assert_each_gained(gains, 8);
}

#[test]
fn a_replica_that_is_cut_off_counts_no_sure_time_while_the_others_go_on() {
    let gains = gains(&mut Cluster::new(), SETS, |cluster| {
        cluster.cut_off.insert(SETS[0]);
        cluster.wait(100 * SECOND);
        cluster.cut_off.clear();
        cluster.wait(5 * SECOND);
    });
    assert!((3 * SECOND..6 * SECOND).contains(&gains[0]), "{gains:?}");
    assert!(gains[1].min(gains[2]) >= 103 * SECOND, "{gains:?}");
}

/// Stamps are on the same disk as the count that made them, so an old disk has the ages that it had when it was copied.
#[test]
fn an_old_or_empty_disk_goes_on_from_its_own_sure_time_and_takes_none_from_its_peers() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::new();
        cluster.wait(100 * SECOND);
        assert_eq!(cluster.ask("add k 1"), "Done");
        cluster.drain();
        let (disk, then) =
            if is_empty { (Data::default(), 0) } else { (cluster.data(SETS[0]), sure(&cluster, SETS[0])) };
        cluster.wait(150 * SECOND);
        assert_eq!(cluster.ask("add k 2"), "Done");
        cluster.restart_with(SETS[0], disk);
        assert!((then.saturating_sub(SECOND)..=then).contains(&sure(&cluster, SETS[0])));
        let gains = gains(&mut cluster, SETS, |cluster| {
            cluster.quiesce();
            cluster.wait(70 * SECOND);
            cluster.start(SETS[0]);
        });
        assert_each_gained(gains, 55);
    }
}

#[test]
fn old_packets_that_come_again_add_no_sure_time_even_to_a_replica_with_a_fast_clock() {
    let mut cluster = Cluster::new();
    cluster.wait(60 * SECOND);
    let old = Vec::from_iter(cluster.history.iter().filter(|(_, to, _)| *to == SETS[0]).cloned());
    gains(&mut cluster, SETS, |cluster| deliver_to_a_fast_clock(cluster, old));
}

/// The receiver's clock leaps before each packet, and no true time passes.
fn deliver_to_a_fast_clock(cluster: &mut Cluster, packets: Vec<(NodeId, NodeId, Vec<u8>)>) {
    assert!(packets.len() > 100);
    for (from, to, bytes) in &packets {
        *cluster.fast.entry(*to).or_default() += 300 * MILLISECOND;
        cluster.input(*to, Input::Packet { from: *from, bytes });
    }
}

#[test]
fn a_fast_clock_does_not_count_again_by_one_peers_late_packets_what_it_has_counted_by_the_others() {
    for late in [SETS[1], SETS[2]] {
        let gains = gains(&mut Cluster::new(), SETS, |cluster| {
            cluster.disconnect(&[late], &[SETS[0]]);
            cluster.wait(60 * SECOND);
            let backlog = std::mem::take(&mut cluster.lost);
            deliver_to_a_fast_clock(cluster, backlog);
        });
        assert_each_gained(gains, 57);
    }
}

#[test]
fn a_fast_clock_counts_only_a_few_steps_from_before_a_wait_began_when_a_backlog_of_packets_comes() {
    let mut cluster = Cluster::new();
    cluster.wait(5 * SECOND);
    cluster.disconnect(&SETS[1..], &[SETS[0]]);
    cluster.wait(60 * SECOND);
    let (before, backlog) = (sure(&cluster, SETS[0]), std::mem::take(&mut cluster.lost));
    deliver_to_a_fast_clock(&mut cluster, backlog);
    let gain = sure(&cluster, SETS[0]) - before;
    assert!(gain <= 7 * ONE_STEP, "gained {gain} µs in no time");
}
