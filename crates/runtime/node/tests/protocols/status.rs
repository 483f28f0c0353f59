//! What a node tells its operator.

use becalm_node::{Input, MILLISECOND, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

#[test]
fn a_peer_is_called_lagging_once_it_has_been_silent_for_a_second() {
    let mut cluster = Cluster::new();
    cluster.wait(SECOND);
    cluster.kill(SETS[1]);
    cluster.wait(500 * MILLISECOND);
    assert_eq!(cluster.status(SETS[0]).lagging, []);
    cluster.wait(600 * MILLISECOND);
    assert_eq!(cluster.status(SETS[0]).lagging, [SETS[1]]);
}

#[test]
fn a_roll_call_finds_a_link_that_is_cut_either_way_even_if_it_is_idle() {
    for (caller, replica) in [(GATE, SETS[0]), (FLOWS[1], UNITS[2])] {
        for link in [(caller, replica), (replica, caller)] {
            let mut cluster = Cluster::new();
            cluster.wait(SECOND);
            cluster.cut_links.insert(link);
            cluster.call_the_roll(replica);
            assert_eq!(cluster.status(replica).unheard.len(), GATE as usize, "nobody has answered yet");
            cluster.wait(3 * SECOND);
            let status = cluster.status(replica);
            assert!(status.ready && status.lagging.is_empty() && status.unheard == [caller]);
            cluster.cut_links.clear();
            cluster.wait(2 * SECOND);
            assert_eq!(cluster.status(replica).unheard, []);
        }
    }
}

#[test]
fn a_roll_call_is_not_answered_until_an_idle_disk_has_synced() {
    let mut cluster = Cluster::new();
    cluster.wait(5 * SECOND);
    cluster.hung_logs.insert(SETS[0], Default::default());
    cluster.call_the_roll(SETS[0]);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.status(SETS[0]).unheard.len(), GATE as usize, "a disk that hangs has passed");
    while cluster.sync_one(SETS[0]) {}
    cluster.drain();
    assert_eq!(cluster.status(SETS[0]).unheard, []);
}

#[test]
fn a_follower_is_called_lagging_until_it_has_fetched_its_snapshot() {
    let (mut cluster, [leader, follower, _]) = (Cluster::new(), UNITS);
    cluster.cut_off.insert(follower);
    (0..300).for_each(|n| assert_eq!(cluster.ask(&format!("increment k{n} x")), "Done"));
    cluster.wait(6 * SECOND);
    cluster.cut_off.clear();
    let mut looks = 0;
    while cluster.status(follower).log_ends != cluster.status(leader).log_ends {
        assert_eq!(cluster.status(leader).lagging, [follower], "the shard cannot do without its third replica");
        cluster.wait(MILLISECOND);
        looks += 1;
    }
    cluster.quiesce();
    assert!(looks > 100 && cluster.status(leader).lagging.is_empty());
}

#[test]
fn a_follower_is_called_lagging_when_it_is_ten_thousand_entries_behind() {
    let mut cluster = Cluster::tuned(|tuning| tuning.retained_bytes = 1 << 30);
    cluster.disconnect(&[UNITS[0]], &[UNITS[1]]);
    for (increments, lagging) in [(0..9_990, vec![]), (9_990..10_010, vec![UNITS[1]])] {
        increments.for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
        assert_eq!(cluster.status(UNITS[0]).lagging, lagging);
    }
}

#[test]
fn a_call_is_a_problem_after_a_minute_even_if_its_workflow_is_in_memory() {
    let mut cluster = Cluster::tuned(|tuning| tuning.suspend_after = 1000 * SECOND);
    cluster.ask("increment u 1");
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    for (pause, expected) in [(59 * SECOND, vec![]), (2 * SECOND, vec![("stuck_calls", 1)])] {
        cluster.wait(pause);
        let problems = cluster.status(cluster.leader(FLOWS)).problems();
        assert_eq!(Vec::from_iter(problems.into_iter().filter(|problem| problem.1 > 0)), expected);
    }
}

#[test]
fn the_figures_follow_the_work() {
    let mut cluster = stocked(1);
    let cached = cluster.figure(SETS[0], "cache_bytes");
    cluster.ask(&format!("add k {}", "x".repeat(10_000)));
    assert!((10_000..11_000).contains(&(cluster.figure(SETS[0], "cache_bytes") - cached)));
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    assert_eq!((cluster.figure(GATE, "requests_in_flight"), cluster.figure(UNITS[0], "takes")), (1, 1));
}

#[test]
fn a_replica_says_that_it_has_a_bad_disk_unless_it_is_new() {
    let mut cluster = Cluster::new();
    let said = |cluster: &mut Cluster| {
        let own = cluster.notices.drain(..).filter(|notice| notice.0 == SETS[0]);
        own.map(|notice| notice.1).collect::<Vec<_>>().join("\n")
    };
    assert!(said(&mut cluster).starts_with("the data is blank"));
    cluster.anchors.remove(&SETS[0]);
    cluster.start(SETS[0]);
    cluster.quiesce();
    assert!(said(&mut cluster).starts_with("the data is not known to be all"));
    cluster.restart_with(SETS[0], Data::default());
    cluster.quiesce();
    assert!(said(&mut cluster).starts_with("the data is not known to be all"));
}

#[test]
fn a_counter_that_is_taken_from_often_is_shown_as_hot() {
    let mut cluster = stocked(0);
    (0..400).for_each(|n| assert!(cluster.ask(&format!("buy k{n} 1")).starts_with("Short")));
    cluster.wait(SECOND * 3 / 2);
    let [(table, key, takes)] = &cluster.status(UNITS[0]).hot_keys[..] else { panic!("there is one") };
    assert!((&**table, &**key) == ("units", "75") && (200..600).contains(takes), "{table} {key} {takes}");
}

/// The simulator compares members by this, and would say nothing if there were none.
#[cfg(feature = "sim")]
#[test]
fn members_that_agree_have_one_digest_which_changes_with_their_state() {
    let [one, two] = [1, 2].map(|units| {
        let mut cluster = stocked(units);
        cluster.quiesce();
        UNITS.map(|node| cluster.group_digest(node).unwrap())
    });
    assert!(one == [one[0]; 3] && two == [two[0]; 3] && one[0].1 != two[0].1);
}

#[test]
fn a_node_that_needs_a_shard_and_cannot_reach_it_says_so_until_it_can_or_has_stopped_trying() {
    let has_problems = |cluster: &Cluster, node| cluster.status(node).problems().iter().any(|it| it.1 > 0);
    for (shard, request) in [(SETS, "add k a"), (SETS, "read k"), (FLOWS, "buy k 1"), (UNITS, "count u")] {
        for is_mended in [true, false] {
            let mut cluster = stocked(1);
            let others = Vec::from_iter((0..=GATE).filter(|node| !shard.contains(node)));
            cluster.disconnect(&others, &shard);
            cluster.disconnect(&shard, &others);
            for _ in 0..6 {
                cluster.send(request);
                cluster.wait(500 * MILLISECOND);
            }
            assert!(shard.iter().all(|&node| cluster.status(node).ready));
            assert!(has_problems(&cluster, GATE), "nobody says that the shard cannot serve `{request}`");
            if is_mended {
                cluster.cut_links.clear();
                cluster.ask(request);
            } else {
                cluster.wait(15 * SECOND);
            }
            assert!(!has_problems(&cluster, GATE));
        }
    }
}

#[test]
fn a_node_that_has_a_majority_of_each_shard_reports_none() {
    let mut cluster = stocked(1);
    cluster.cut_from_gateway.extend([SETS[0], FLOWS[0], UNITS[0]]);
    for request in ["add k a", "read k", "count u", "pay k 1"].repeat(10) {
        cluster.ask(request);
        cluster.wait(100 * MILLISECOND);
        assert!(cluster.status(GATE).problems().iter().all(|it| it.1 == 0));
    }
}

/// The gateway has pinged them at its start, and is idle, so it does not hear that they are back.
#[test]
fn nor_does_one_whose_replicas_have_restarted_in_turn() {
    let mut cluster = Cluster::new();
    cluster.start(GATE);
    cluster.wait(100 * MILLISECOND);
    for peer in SETS {
        cluster.input(GATE, Input::Disconnected { peer });
        cluster.start(peer);
        cluster.wait(500 * MILLISECOND);
        assert_eq!(cluster.status(GATE).unreachable_shards, 0, "a shard that has always had a majority is reported");
    }
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the cut is not reported")]
fn an_idle_link_that_is_cut_is_reported_with_no_roll_call() {
    let mut cluster = stocked(1);
    cluster.disconnect(&[GATE], &SETS);
    cluster.disconnect(&SETS, &[GATE]);
    cluster.wait(60 * SECOND);
    let mut problems = (0..=GATE).flat_map(|node| cluster.status(node).problems());
    assert!(problems.any(|it| it.1 > 0), "the cut is not reported");
}

#[test]
fn a_roll_call_finds_a_link_that_loses_only_long_packets() {
    let mut cluster = Cluster::new();
    cluster.wait(SECOND);
    cluster.tamper = Some(Box::new(|packet| {
        if packet.len() > 1400 {
            packet.clear();
        }
    }));
    cluster.call_the_roll(SETS[0]);
    cluster.wait(3 * SECOND);
    assert_ne!(cluster.status(SETS[0]).unheard, [], "the link has passed");
}
