//! A founder that was fetching a snapshot goes on from one moment, so that nothing is counted twice, or left out.

use std::collections::BTreeSet;

use becalm_node::{Correction, Finding, Layout, NodeId, Op, Part, Program, SECOND, WaitsFor};

use crate::cluster::{Cluster, Data, UNITS};
use crate::program::role;

/// What has kept the founder from having all of the log.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Setback {
    CutOff,
    /// It begins a new incarnation, and keeps its former log.
    Backup,
    BlankDisk,
}

const SETBACKS: [Setback; 3] = [Setback::CutOff, Setback::Backup, Setback::BlankDisk];
const FOUNDER: NodeId = UNITS[1];

/// The founder has what `before` does, and fetches what `missed` does. `check` runs after a recovery at each point of that.
fn at_each_point(
    setback: Setback,
    before: fn(&mut Cluster),
    missed: fn(&mut Cluster),
    mut check: impl FnMut(Cluster, &str),
) {
    for (packets, restarts) in (1..).flat_map(|packets| [(packets, false), (packets, true)]) {
        let mut cluster = Cluster::new();
        before(&mut cluster);
        cluster.wait(6 * SECOND);
        let backup = cluster.data(FOUNDER);
        if setback == Setback::CutOff {
            cluster.cut_off.insert(FOUNDER);
        }
        missed(&mut cluster);
        match setback {
            Setback::CutOff => cluster.cut_off.clear(),
            Setback::Backup => cluster.restart_with(FOUNDER, backup),
            Setback::BlankDisk => cluster.restart_with(FOUNDER, Data::default()),
        }
        cluster.history.clear();
        cluster.run_until(|cluster| cluster.packets(&UNITS[..1], &[FOUNDER]).len() >= packets);
        if cluster.status(FOUNDER).log_ends[0] >= cluster.status(UNITS[0]).log_ends[0] {
            return assert!(packets > 8, "the snapshot has too few chunks");
        }
        [UNITS[0], UNITS[2]].into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
        if restarts {
            cluster.start(FOUNDER);
        }
        cluster.run_until(|cluster| UNITS.iter().any(|&node| cluster.status(node).needs_founding));
        cluster.found(UNITS.into_iter().find(|&node| cluster.status(node).needs_founding).unwrap());
        if restarts {
            cluster.start(FOUNDER);
        }
        cluster.wait(5 * SECOND);
        check(cluster, &format!("{setback:?}, after {packets} packets"));
    }
}

const COUNTERS: [&str; 3] = ["u", "v", "w"];

fn increment<const TIMES: usize>(cluster: &mut Cluster) {
    for key in COUNTERS {
        (0..TIMES).for_each(|n| assert_eq!(cluster.ask(&format!("increment {key} {n}")), "Done"));
    }
}

fn counts(cluster: &mut Cluster) -> [String; 3] {
    COUNTERS.map(|key| cluster.ask(&format!("count {key}")))
}

#[test]
fn an_increment_that_is_sent_again_counts_once() {
    for setback in SETBACKS {
        at_each_point(setback, increment::<4>, increment::<12>, |mut cluster, when| {
            increment::<12>(&mut cluster);
            assert_eq!(counts(&mut cluster), ["Units([12])"; 3], "{when}");
        });
    }
}

#[test]
fn a_founder_with_a_log_has_all_that_the_log_had_and_so_have_its_new_peers() {
    for setback in [Setback::CutOff, Setback::Backup] {
        at_each_point(setback, increment::<4>, increment::<12>, |mut cluster, when| {
            cluster.quiesce();
            cluster.kill(FOUNDER);
            cluster.wait(3 * SECOND);
            assert_eq!(counts(&mut cluster), ["Units([4])"; 3], "{when}");
        });
    }
}

#[test]
fn a_founder_with_no_log_keeps_each_counter_that_it_had_fetched_whole() {
    let mut kept = Vec::new();
    at_each_point(Setback::BlankDisk, increment::<4>, increment::<12>, |mut cluster, _| {
        kept.push(counts(&mut cluster).iter().filter(|count| *count == "Units([12])").count());
    });
    kept.dedup();
    assert!(kept.starts_with(&[0, 1, 2]), "{kept:?}");
}

#[test]
fn a_hold_that_had_been_settled_is_not_settled_again() {
    let commit_unheard = |cluster: &mut Cluster| {
        cluster.disconnect(&UNITS, &crate::cluster::FLOWS);
        cluster.stuck = None;
        cluster.wait(10 * SECOND);
        increment::<12>(cluster);
    };
    at_each_point(Setback::CutOff, hold, commit_unheard, |mut cluster, when| {
        cluster.cut_links.clear();
        cluster.quiesce();
        increment::<12>(&mut cluster);
        assert_eq!(cluster.ask("count u"), "Units([11])", "{when}");
    });
}

fn hold(cluster: &mut Cluster) {
    increment::<4>(cluster);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
}

/// So the snapshot goes on after `u`, on which the hold is.
fn increment_a_later_counter_too(cluster: &mut Cluster) {
    increment::<12>(cluster);
    let ranges = Layout::new(1, 0, vec![vec![Vec::new(); 1024]], 0, |_| 1);
    let range_of = |key: &str| ranges.shard_of(0, key.as_bytes());
    let later = (0..10_000).map(|n| format!("c{n}")).find(|key| range_of(key) > range_of("u")).unwrap();
    (0..12).for_each(|n| assert_eq!(cluster.ask(&format!("increment {later} {n}")), "Done"));
}

/// The founder either has the counter with its hold, or has neither.
#[test]
fn a_founder_with_no_log_has_the_holds_on_the_counters_that_it_keeps() {
    let mut was_kept = false;
    at_each_point(Setback::BlankDisk, hold, increment_a_later_counter_too, |mut cluster, when| {
        was_kept = cluster.ask("count u") != "Units([0])";
        increment::<12>(&mut cluster);
        assert_eq!(cluster.figure(FOUNDER, "dedup_records"), u64::from(was_kept), "{when}");
        cluster.stuck = None;
        cluster.quiesce();
        assert_eq!(cluster.ask("count u"), if was_kept { "Units([11])" } else { "Units([12])" }, "{when}");
    });
    assert!(was_kept);
}

/// Takes a unit of each counter that its key names, and waits for ever.
static TAKES_EACH: Program = crate::program::role(
    1,
    &[(0, 1, |cx, event| {
        let amounts = event.split(|&byte| byte == b',').map(|key| (key.into(), 1)).collect();
        let waited = crate::program::ship(cx.clone(), b"never");
        Box::pin(async move {
            cx.perform(1, Op::Take { table: 1, amounts }).await;
            waited.await
        })
    })],
);

/// A workflow holds units of `u`, and then of a counter that a snapshot has before it.
fn hold_two(cluster: &mut Cluster) {
    let (layout, mut keys) = (cluster.layout(), (0..).map(|n| format!("c{n}")));
    let earlier = keys.find(|key| layout.partition(key.as_bytes()) < layout.partition(b"u")).unwrap();
    for (key, n) in ["u", &earlier].into_iter().flat_map(|key| (0..12).map(move |n| (key, n))) {
        assert_eq!(cluster.ask(&format!("increment {key} {n}")), "Done");
    }
    crate::edits::run(cluster, Some(&TAKES_EACH));
    cluster.send(&format!("buy u,{earlier} 1"));
}

#[test]
fn a_take_is_found_to_be_forgotten_if_the_founder_lacks_any_of_its_counters() {
    let mut was_partly_kept = false;
    let stay_held = |cluster: &mut Cluster| cluster.leaves_held = true;
    at_each_point(Setback::BlankDisk, hold_two, stay_held, |mut cluster, when| {
        let leader = cluster.leader(crate::cluster::FLOWS);
        let take = cluster.workflows(leader)[0].open_takes[0].clone();
        if cluster.ask("count u") == "Units([0])" {
            was_partly_kept |= cluster.figure(FOUNDER, "dedup_records") == 1;
            assert_eq!(cluster.reconcile(leader, &[], Correction::LookFor(take)), Finding::Forgotten, "{when}");
        }
    });
    assert!(was_partly_kept);
}

#[test]
fn a_take_that_is_repeated_does_not_hold_the_counters_that_the_founder_lacks() {
    use crate::cluster::FLOWS;
    let take_unheard = |cluster: &mut Cluster| {
        hold_two(cluster);
        cluster.disconnect(&UNITS, &FLOWS);
        cluster.wait(SECOND);
        FLOWS.into_iter().for_each(|node| cluster.kill(node));
        cluster.cut_links.clear();
    };
    let mut was_partly_kept = false;
    at_each_point(
        Setback::BlankDisk,
        take_unheard,
        |_| {},
        |mut cluster, when| {
            if cluster.ask("count u") == "Units([0])" {
                was_partly_kept |= cluster.figure(FOUNDER, "dedup_records") == 1;
                crate::edits::run(&mut cluster, Some(&TAKES_EACH));
                cluster.wait(3 * SECOND);
                let listed = cluster.workflows(cluster.leader(FLOWS));
                assert!(listed[0].takes.is_empty(), "it counts on units that nobody holds: {when}");
                cluster.wait(5 * SECOND);
                let listed = cluster.workflows(cluster.leader(FLOWS));
                assert!(
                    listed[0].takes.is_empty() && listed[0].waits_for == WaitsFor::Data,
                    "it has not failed: {when}"
                );
            }
        },
    );
    assert!(was_partly_kept);
}

/// Lets a founder with no log hear so many packets from the leader, and returns whether its snapshot is still not whole.
fn fetch(cluster: &mut Cluster, packets: usize) -> bool {
    cluster.history.clear();
    cluster.run_until(|cluster| cluster.packets(&UNITS[..1], &[FOUNDER]).len() >= packets);
    cluster.status(FOUNDER).log_ends[0].1 == 0
}

#[test]
fn a_founder_with_no_log_has_the_holds_of_a_copy_that_it_had_begun_again() {
    for (first, second) in (4..40).flat_map(|first| (1..8).map(move |second| (first, second))) {
        let mut cluster = Cluster::new();
        hold(&mut cluster);
        increment_a_later_counter_too(&mut cluster);
        cluster.wait(SECOND);
        cluster.restart_with(FOUNDER, Data::default());
        let is_partial = fetch(&mut cluster, first);
        cluster.start(FOUNDER);
        if !(is_partial && fetch(&mut cluster, second)) {
            continue;
        }
        [UNITS[0], UNITS[2]].into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
        cluster.found(FOUNDER);
        cluster.wait(5 * SECOND);
        let is_held = cluster.ask("count u") == "Units([11])";
        assert!(!is_held || cluster.figure(FOUNDER, "dedup_records") == 1, "units stay held, and nothing is listed");
    }
}

/// Recovers from a first copy of so many packets, and from a second that has later increments and a hold on `u`.
fn recover_from_two_copies(first: usize, second: usize, restarts: bool) -> Option<Cluster> {
    let mut cluster = Cluster::new();
    increment_a_later_counter_too(&mut cluster);
    cluster.restart_with(FOUNDER, Data::default());
    fetch(&mut cluster, first).then_some(())?;
    cluster.kill(FOUNDER);
    increment::<14>(&mut cluster);
    hold(&mut cluster);
    cluster.wait(SECOND);
    cluster.start(FOUNDER);
    fetch(&mut cluster, second).then_some(())?;
    [UNITS[0], UNITS[2]].into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
    if restarts {
        cluster.start(FOUNDER);
    }
    cluster.found(FOUNDER);
    cluster.wait(5 * SECOND);
    Some(cluster)
}

#[test]
fn a_copy_that_begins_again_takes_the_place_of_the_first_once_it_has_come_as_far() {
    let kept = |counts: &[String; 3]| counts.iter().filter(|count| *count != "Units([0])").count();
    let mut seen = BTreeSet::new();
    for (first, restarts) in [(10, false), (14, true), (18, false), (22, true)] {
        let at_first = kept(&counts(&mut recover_from_two_copies(first, 0, restarts).unwrap()));
        for second in 1.. {
            let Some(mut cluster) = recover_from_two_copies(first, second, restarts) else { break };
            let found = counts(&mut cluster);
            let when = format!("{found:?}, after {first} and {second} packets");
            let [older, newer] = [&["12"][..], &["13", "14"]]
                .map(|units| units.iter().any(|units| found.contains(&format!("Units([{units}])"))));
            assert!(!(older && newer), "the counters are of two moments: {when}");
            assert!(kept(&found) >= at_first, "a counter that was whole is gone: {when}");
            let is_held = found[0] == "Units([13])";
            assert_eq!(cluster.figure(FOUNDER, "dedup_records"), u64::from(is_held), "{when}");
            increment::<14>(&mut cluster);
            cluster.stuck = None;
            cluster.quiesce();
            let expected = [14 - u8::from(is_held), 14, 14].map(|units| format!("Units([{units}])"));
            assert_eq!(counts(&mut cluster), expected, "{when}");
            seen.insert((older, is_held));
        }
    }
    assert!(seen.contains(&(true, false)) && seen.contains(&(false, true)), "{seen:?}");
}

/// Two replicas of five have only a part of the last group when the others are lost. With three groups, the one that is
/// behind is the founder, and must delegate that group.
#[test]
fn of_two_replicas_with_no_log_the_one_that_has_fetched_more_founds_the_group() {
    let shard @ [.., behind, ahead] = [6, 7, 8, 10, 11];
    let recover = |groups: u8, packets, lost: &[NodeId]| {
        let roles = vec![vec![crate::cluster::SETS.into()], vec![crate::cluster::FLOWS.into()], vec![shard.into()]];
        let mut cluster = Cluster::with_shards(groups.into(), roles);
        increment::<40>(&mut cluster);
        increment_a_later_counter_too(&mut cluster);
        // By then each group is led by its preferred replica.
        cluster.wait(60 * SECOND);
        let leader = UNITS.into_iter().find(|&node| cluster.status(node).leads.contains(&(groups - 1))).unwrap();
        for (node, packets) in [(ahead, packets), (behind, if groups == 1 { 25 } else { 4 })] {
            cluster.restart_with(node, Data::default());
            cluster.run_until(|cluster| !cluster.status(node).data_missing);
            cluster.history.clear();
            cluster.run_until(|cluster| cluster.packets(&[leader], &[node]).len() >= packets);
            cluster.disconnect(&[leader], &[node]);
            cluster.wait(SECOND / 2);
        }
        UNITS.iter().chain(lost).for_each(|&node| cluster.restart_with(node, Data::default()));
        cluster.cut_links.clear();
        cluster.wait(2 * SECOND);
        cluster.found(shard.into_iter().find(|&node| cluster.status(node).needs_founding).unwrap());
        cluster.quiesce();
        counts(&mut cluster)
    };
    for (groups, packets) in [(1, 32), (1, 36), (3, 20), (3, 24)] {
        let from_ahead_alone = recover(groups, packets, &[behind]);
        assert_eq!(recover(groups, packets, &[]), from_ahead_alone, "{groups} groups, after {packets} packets");
    }
}

/// Its fold adds the event to the value, so that a second one shows.
static APPENDING: Program = Program {
    part: Part::Role {
        role: 2,
        route: |_, _| unreachable!("it is no front"),
        workflows: &[],
        folds: &[(41, 1, |before, event| Some([before.unwrap_or_default(), event].concat().into()))],
        rules: &[],
    },
    ..role(2, &[])
};

fn a_fold_is_applied_once(setback: Setback) {
    let run = |cluster: &mut Cluster| {
        cluster.edited_units = Some(&APPENDING);
        UNITS.into_iter().for_each(|node| cluster.start(node));
        cluster.quiesce();
    };
    let fold_unheard = |cluster: &mut Cluster| {
        cluster.disconnect(&UNITS, &crate::cluster::FLOWS);
        COUNTERS.iter().for_each(|key| _ = cluster.send(&format!("say {key} 1")));
        cluster.wait(SECOND);
        increment::<12>(cluster);
    };
    at_each_point(setback, run, fold_unheard, |mut cluster, when| {
        cluster.cut_links.clear();
        cluster.quiesce();
        for key in COUNTERS {
            let value = cluster.ask(&format!("hear {key}"));
            assert!(!value.contains(&key.repeat(2)), "a fold is applied twice: {value}; {when}");
        }
    });
}

#[test]
fn a_fold_that_is_sent_again_is_applied_once() {
    SETBACKS.into_iter().for_each(a_fold_is_applied_once);
}

#[cfg(feature = "sim")]
#[test]
fn nothing_is_put_back_over_a_log_that_has_taken_the_place_of_the_snapshot() {
    for packets in 1..15 {
        let mut cluster = Cluster::new();
        cluster.tune = Some(|tuning| tuning.retained_bytes = 1 << 30);
        cluster.start(UNITS[2]);
        increment::<4>(&mut cluster);
        cluster.wait(6 * SECOND);
        cluster.cut_off.insert(FOUNDER);
        increment::<12>(&mut cluster);
        cluster.cut_off.clear();
        cluster.history.clear();
        cluster.run_until(|cluster| cluster.packets(&UNITS[..1], &[FOUNDER]).len() >= packets);
        cluster.kill(UNITS[0]);
        cluster.wait(5 * SECOND);
        assert!(cluster.group_digest(FOUNDER).is_some());
        assert_eq!(cluster.group_digest(FOUNDER), cluster.group_digest(UNITS[2]), "after {packets} packets");
    }
}

/// It cannot commit until the other has a snapshot, nor give one until it has undone its own.
#[cfg(feature = "sim")]
#[test]
fn a_member_that_is_elected_during_its_snapshot_gives_one_to_the_follower_that_it_needs() {
    let shard @ [first, second, third, fourth, fifth] = [6, 7, 8, 10, 11];
    let roles = vec![vec![crate::cluster::SETS.into()], vec![crate::cluster::FLOWS.into()], vec![shard.into()]];
    let mut cluster = Cluster::with_shards(1, roles);
    cluster.tune = Some(|tuning| tuning.retained_bytes = 0);
    shard.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    let log_end = |cluster: &Cluster, node| cluster.status(node).log_ends[0];
    cluster.cut_off.insert(fifth);
    increment::<4>(&mut cluster);
    cluster.wait(3 * SECOND);
    // Two followers get entries, and never hear that they are committed.
    cluster.cut_off.insert(third);
    cluster.hung_logs.extend([second, fourth].map(|node| (node, Default::default())));
    for n in 0..12 {
        cluster.send(&format!("increment u later{n}"));
        cluster.drain();
    }
    cluster.disconnect(&[first], &[second, fourth]);
    for node in [second, fourth] {
        while cluster.sync_one(node) {}
        cluster.hung_logs.remove(&node);
    }
    cluster.wait(SECOND / 4);
    cluster.cut_off.remove(&third);
    cluster.run_until(|cluster| cluster.group_digest(third).is_none());
    cluster.drain();
    cluster.kill(first);
    cluster.run_until(|cluster| log_end(cluster, third) >= log_end(cluster, fourth));
    cluster.kill(fourth);
    cluster.cut_off.clear();
    cluster.disconnect(&[second], &[fifth]);
    cluster.wait(5 * SECOND);
    cluster.cut_links.clear();
    cluster.wait(60 * SECOND);
    assert_eq!(cluster.ask("increment v again"), "Done", "three of five are up, and none leads");
}

/// One partition holds all of a counter's receipts, and one the list of all of a group's suspended workflows.
#[test]
fn a_member_with_no_log_fetches_a_large_partition_in_bounded_memory() {
    let most_cached = |receipts| {
        let mut cluster = Cluster::tuned(|tuning| tuning.cache_bytes = 20_000);
        increment_a_later_counter_too(&mut cluster);
        (0..receipts).for_each(|n| assert_eq!(cluster.ask(&format!("increment u r{n}")), "Done"));
        cluster.restart_with(FOUNDER, Data::default());
        let most = std::cell::Cell::new(0);
        cluster.run_until(|cluster| {
            most.set(most.get().max(cluster.figure(FOUNDER, "cache_bytes")));
            cluster.status(FOUNDER).log_ends[0].1 > 0
        });
        most.get()
    };
    let (few, many) = (most_cached(300), most_cached(3000));
    assert!(many < 2 * few, "the cache grows with the partition, from {few} to {many} bytes");
}

#[test]
fn a_partial_copy_that_an_older_log_would_overwrite_is_named_and_can_be_kept() {
    let recover = |has_backup: bool| {
        let mut cluster = Cluster::new();
        let backup = if has_backup { cluster.data(UNITS[2]) } else { Data::default() };
        increment::<40>(&mut cluster);
        cluster.restart_with(FOUNDER, Data::default());
        cluster.run_until(|cluster| !cluster.status(FOUNDER).data_missing);
        cluster.history.clear();
        cluster.run_until(|cluster| cluster.packets(&UNITS[..1], &[FOUNDER]).len() >= 32);
        cluster.restart_with(UNITS[0], Data::default());
        cluster.restart_with(UNITS[2], backup);
        cluster.run_until(|cluster| UNITS.iter().any(|&node| cluster.status(node).needs_founding));
        let named = Vec::from_iter(UNITS.into_iter().flat_map(|node| cluster.status(node).overwritten_copies));
        assert_eq!(named, if has_backup { vec![FOUNDER] } else { Vec::new() });
        if has_backup {
            cluster.restart_with(UNITS[2], Data::default());
            cluster.wait(2 * SECOND);
            assert!(cluster.status(FOUNDER).needs_founding);
            assert!(cluster.status(FOUNDER).overwritten_copies.is_empty());
        }
        cluster.found(UNITS.into_iter().find(|&node| cluster.status(node).needs_founding).unwrap());
        cluster.wait(5 * SECOND);
        counts(&mut cluster).contains(&"Units([40])".into())
    };
    assert!(recover(false));
    assert!(recover(true), "the only copy of a counter is overwritten");
}
