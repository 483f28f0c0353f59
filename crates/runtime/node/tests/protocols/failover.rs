//! Changes of leader that wait for no election timeout, and when a node says that it is ready.

use becalm_node::{Input, MILLISECOND, Micros, NodeId, SECOND, Term};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

/// A cluster whose replicas have all heard that their peers are fit. The first of each shard leads.
fn settled() -> Cluster {
    let mut cluster = stocked(1);
    cluster.wait(SECOND);
    cluster.drain();
    cluster
}

fn term(cluster: &Cluster, node: NodeId) -> Term {
    cluster.status(node).log_ends[0].0
}

fn leaders(cluster: &Cluster, nodes: &[NodeId]) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&node| cluster.status(node).leader).collect()
}

/// Goes on for `span` with an increment every 100 ms, in which time each of the `slow` nodes finishes one sync.
fn work(cluster: &mut Cluster, slow: &[NodeId], span: Micros) {
    slow.iter().for_each(|&node| _ = cluster.hung_logs.entry(node).or_default());
    for _ in 0..span / (100 * MILLISECOND) {
        cluster.send(&format!("increment w {}", cluster.now));
        cluster.wait(100 * MILLISECOND);
        for &node in slow {
            (0..cluster.hung_logs[&node].len()).for_each(|_| _ = cluster.sync_one(node));
        }
    }
}

fn mend_disks(cluster: &mut Cluster) {
    for node in Vec::from_iter(cluster.hung_logs.keys().copied()) {
        while cluster.sync_one(node) {}
    }
    cluster.hung_logs.clear();
}

#[test]
fn a_dead_leader_is_replaced_in_one_term_whichever_follower_hears_first_or_has_more() {
    let [leader, a, b] = UNITS;
    for (first, second) in [(a, b), (b, a)] {
        for (behind, gap) in [None, Some(a), Some(b)].into_iter().flat_map(|it| [0, 1, 30, 60].map(|gap| (it, gap))) {
            let mut cluster = settled();
            cluster.disconnect(&[leader], behind.as_slice());
            assert_eq!(cluster.ask("increment u more"), "Done");
            let before = term(&cluster, leader);
            cluster.kill(leader);
            cluster.input(first, Input::Disconnected { peer: leader });
            cluster.wait(gap * MILLISECOND);
            cluster.input(second, Input::Disconnected { peer: leader });
            cluster.wait(31 * MILLISECOND);
            cluster.drain();
            let winner = if behind == Some(a) { b } else { a };
            assert_eq!((leaders(&cluster, &[a, b]), term(&cluster, winner).0), (vec![winner], before.0 + 1));
            assert_eq!(cluster.ask("count u"), "Units([2])");
        }
    }
}

#[test]
fn wrong_hints_depose_no_leader_even_if_every_follower_has_them() {
    let (mut cluster, [leader, followers @ ..]) = (settled(), UNITS);
    let before = term(&cluster, leader);
    for _ in 0..30 {
        followers.into_iter().for_each(|node| cluster.input(node, Input::Disconnected { peer: leader }));
        cluster.wait(37 * MILLISECOND);
    }
    assert_eq!((leaders(&cluster, &UNITS), term(&cluster, leader)), (vec![leader], before));
}

#[test]
fn a_follower_that_alone_has_lost_its_leader_does_not_depose_it() {
    let (mut cluster, [leader, cut, _]) = (settled(), UNITS);
    let before = term(&cluster, leader);
    cluster.cut_links.extend([(leader, cut), (cut, leader)]);
    cluster.input(cut, Input::Disconnected { peer: leader });
    cluster.wait(3 * SECOND);
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!((leaders(&cluster, &UNITS), term(&cluster, leader)), (vec![leader], before));
}

#[test]
fn a_leader_that_restarts_before_it_is_probed_is_still_replaced_at_once() {
    let (mut cluster, [leader, followers @ ..]) = (settled(), UNITS);
    cluster.start(leader);
    followers.into_iter().for_each(|node| cluster.input(node, Input::Disconnected { peer: leader }));
    cluster.wait(50 * MILLISECOND);
    assert_eq!(leaders(&cluster, &UNITS), [followers[0]]);
}

#[test]
fn a_silent_leader_is_replaced_within_a_second_and_a_quarter_even_if_the_next_in_rank_is_behind() {
    let (mut cluster, [leader, behind, last]) = (settled(), UNITS);
    cluster.disconnect(&[leader], &[behind]);
    assert_eq!(cluster.ask("increment u more"), "Done");
    cluster.cut_off.insert(leader);
    cluster.wait(1250 * MILLISECOND);
    assert!(cluster.status(last).leader);
}

/// Lets exactly so much time pass, where `Cluster::wait` would go on to the next timer.
fn pass(cluster: &mut Cluster, milliseconds: Micros) {
    for _ in 0..milliseconds / 10 {
        cluster.now += 10 * MILLISECOND;
        UNITS.into_iter().chain([GATE]).for_each(|node| cluster.flush(node));
        cluster.drain();
    }
}

/// A settled cluster whose first shard of units has been sent an increment every 10 ms for five seconds.
fn busy() -> Cluster {
    let mut cluster = settled();
    keep_busy(&mut cluster);
    cluster
}

fn keep_busy(cluster: &mut Cluster) {
    for _ in 0..500 {
        assert_eq!(cluster.ask(&format!("increment w {}", cluster.now)), "Done");
        pass(cluster, 10);
    }
}

#[test]
fn leaders_that_stall_every_few_seconds_are_replaced_only_once() {
    let mut cluster = busy();
    let before = term(&cluster, UNITS[0]);
    for _ in 0..4 {
        cluster.cut_off.insert(cluster.leader(UNITS));
        pass(&mut cluster, 500);
        cluster.cut_off.clear();
        keep_busy(&mut cluster);
    }
    assert_eq!(UNITS.map(|node| term(&cluster, node).0), [before.0 + 1; 3]);
}

#[test]
fn a_busy_leader_that_is_cut_off_is_replaced_and_found_within_half_a_second() {
    let [leader, followers @ ..] = UNITS;
    for behind in [&[][..], &followers[..1], &followers[1..]] {
        let mut cluster = busy();
        cluster.disconnect(&[leader], behind);
        assert_eq!(cluster.ask("increment u more"), "Done");
        cluster.cut_off.insert(leader);
        let (began, before) = (cluster.now, term(&cluster, leader));
        let mut counts = Vec::new();
        while cluster.now < began + 500 * MILLISECOND {
            counts.push(cluster.send("count u"));
            pass(&mut cluster, 20);
        }
        assert!(counts.into_iter().all(|id| cluster.answer_so_far(id).is_some_and(|it| it == "Units([2])")));
        assert_eq!(followers.map(|node| term(&cluster, node).0), [before.0 + 1; 2]);
    }
}

#[test]
fn a_busy_leader_stays_through_a_short_silence_and_through_a_pause_that_its_followers_share() {
    for (pause, silence) in [(0, 240), (600, 100)] {
        let (mut cluster, leader) = (busy(), UNITS[0]);
        let before = term(&cluster, leader);
        cluster.cut_off.insert(leader);
        cluster.now += pause * MILLISECOND;
        pass(&mut cluster, silence);
        cluster.cut_off.clear();
        cluster.wait(SECOND);
        assert_eq!(UNITS.map(|node| term(&cluster, node)), [before; 3]);
    }
}

#[test]
fn a_busy_leader_stays_through_the_silence_of_a_hub_between_it_and_its_followers() {
    let mut cluster = Cluster::tuned(|tuning| tuning.hears_peers_through_hubs = true);
    cluster.wait(SECOND);
    keep_busy(&mut cluster);
    let leader = cluster.leader(UNITS);
    let before = term(&cluster, leader);
    cluster.cut_off.insert(leader);
    pass(&mut cluster, 500);
    cluster.cut_off.clear();
    cluster.wait(SECOND);
    assert_eq!(UNITS.map(|node| term(&cluster, node)), [before; 3]);
}

#[test]
fn a_request_that_reaches_a_new_leader_before_its_first_commit_is_soon_sent_again() {
    let mut cluster = settled();
    UNITS.into_iter().for_each(|node| _ = cluster.hung_logs.entry(node).or_default());
    cluster.input(UNITS[0], Input::Drain);
    let mut waiting = Vec::new();
    for step in 0..150 {
        waiting.push((cluster.send("count u"), cluster.now));
        cluster.drain();
        cluster.now += 2 * MILLISECOND;
        for node in UNITS.into_iter().filter(|_| step % 3 == 0) {
            (0..cluster.hung_logs[&node].len()).for_each(|_| _ = cluster.sync_one(node));
        }
        UNITS.into_iter().chain([GATE]).for_each(|node| cluster.flush(node));
        waiting.retain(|&(id, _)| cluster.answer_so_far(id).is_none());
        assert!(waiting.iter().all(|&(_, sent_at)| cluster.now < sent_at + 90 * MILLISECOND));
    }
    assert_eq!(leaders(&cluster, &UNITS), [UNITS[1]]);
}

/// A leader begins a workflow and pauses, and is replaced. The gateway hears of that, and then gets the old leader's word to
/// wait. The successor's packets of that time reach the old leader first if it `hears_first`. Returns whether the
/// workflow is answered well within the lease of that word.
fn is_answered_despite_a_late_word_to_wait(hears_first: bool, is_window_full: bool) -> bool {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 1..=1);
    let [leader, followers @ ..] = FLOWS;
    cluster.wait(SECOND);
    // The gateway sends a write only to a shard that it has just heard from.
    assert_ne!(cluster.ask("buy other 1"), "503");
    assert_eq!(cluster.ask("increment u more"), "Done");
    if is_window_full {
        // This request is parked, and is the first to be sent again. It then takes the only credit.
        assert_eq!(cluster.ask("add j a"), "Done");
        assert_eq!(cluster.ask("increment u again"), "Done");
        (cluster.stuck, cluster.hangs) = (Some("j"), true);
        cluster.send("buy j 1");
        cluster.wait(10 * MILLISECOND);
    }
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.disconnect(&[leader], &[GATE]);
    cluster.disconnect(&[GATE], &followers);
    cluster.history.clear();
    assert_eq!(cluster.ask("add k a"), "Done");
    let buy = cluster.send("buy k 1");
    cluster.wait(10 * MILLISECOND);
    assert_eq!(cluster.figure(leader, "calls_in_flight"), 1 + u64::from(is_window_full));
    let request = cluster.history.iter().rfind(|it| (it.0, it.1) == (GATE, leader)).unwrap().2.clone();
    cluster.stuck = None;

    // The leader has a repeat, and pauses before it has sent its reply.
    let (mut paused, now) = (cluster.swap(leader, None).unwrap(), cluster.clock(leader));
    paused.handle(now, Input::Packet { from: GATE, bytes: &request });
    cluster.lost.clear();
    cluster.disconnect(&followers, &[leader]);
    followers.into_iter().for_each(|node| cluster.input(node, Input::Disconnected { peer: leader }));
    cluster.wait(35 * MILLISECOND);
    let [successor] = leaders(&cluster, &followers)[..] else { panic!("there is no successor") };
    let follower = followers.into_iter().find(|&node| node != successor).unwrap();
    for (.., bytes) in cluster.lost.iter().filter(|it| hears_first && (it.0, it.1) == (successor, leader)) {
        paused.handle(now, Input::Packet { from: successor, bytes });
    }
    cluster.input(follower, Input::Packet { from: GATE, bytes: &request });
    cluster.drain();
    cluster.swap(leader, Some(paused));
    cluster.flush(leader);
    cluster.drain();
    cluster.deliver_lost(leader, GATE);
    cluster.kill(leader);
    cluster.cut_links.clear();
    cluster.wait(600 * MILLISECOND);
    cluster.answer_so_far(buy).is_some()
}

#[test]
fn a_late_word_to_wait_from_a_deposed_leader_holds_up_no_request() {
    let cases = [(false, false), (true, false), (false, true)];
    assert_eq!(
        cases.map(|(hears_first, is_full)| is_answered_despite_a_late_word_to_wait(hears_first, is_full)),
        [true; 3]
    );
}

/// A follower first gives the leader 30 ms to answer a probe. Among five, three followers then stand together.
#[test]
fn an_election_does_not_wait_for_another_timeout_because_the_next_in_rank_is_behind() {
    for shard in [UNITS.to_vec(), [&UNITS[..], &[GATE + 1, GATE + 2]].concat()] {
        let time_to_replace = |behind: &[NodeId]| {
            let roles = vec![vec![SETS.into()], vec![FLOWS.into()], vec![shard.clone()]];
            let (mut cluster, leader) = (Cluster::with_shards(1, roles), shard[0]);
            cluster.wait(SECOND);
            cluster.disconnect(&[leader], behind);
            assert_eq!(cluster.ask("increment u more"), "Done");
            cluster.cut_off.insert(leader);
            let (began, before) = (cluster.now, term(&cluster, leader));
            cluster.run_until(|cluster| !leaders(cluster, &shard[1..]).is_empty());
            assert_eq!(term(&cluster, leaders(&cluster, &shard[1..])[0]).0, before.0 + 1);
            (cluster.now - began) / MILLISECOND
        };
        let (level, behind) = (time_to_replace(&[]), time_to_replace(&[shard[1]]));
        assert!(behind <= level + 30, "it took {behind} ms, and not {level}");
    }
}

#[test]
fn a_leader_that_is_low_on_space_gives_way_to_a_peer_that_is_not() {
    let (mut cluster, [leader, low, roomy]) = (settled(), UNITS);
    cluster.input(low, Input::DiskSpace { low: true });
    cluster.wait(SECOND);
    cluster.input(leader, Input::DiskSpace { low: true });
    cluster.wait(150 * MILLISECOND);
    assert_eq!(leaders(&cluster, &UNITS), [roomy]);
    cluster.wait(10 * SECOND);
    assert_eq!(leaders(&cluster, &UNITS), [roomy]);
}

#[test]
fn a_leader_with_a_slow_disk_gives_way_and_says_so_until_its_disk_has_recovered() {
    let (mut cluster, slow) = (Cluster::with_groups(3), UNITS[0]);
    cluster.wait(3 * SECOND);
    work(&mut cluster, &[slow], SECOND);
    for _ in 0..20 {
        let status = cluster.status(slow);
        assert_eq!((status.leads, status.disk_slow), (vec![], true));
        work(&mut cluster, &[slow], SECOND);
    }
    assert!(!cluster.status(UNITS[1]).disk_slow);
    // No request comes now, so only the node's own probes can show that the disk is well.
    mend_disks(&mut cluster);
    cluster.wait(8 * SECOND);
    let status = cluster.status(slow);
    assert_eq!((status.leads, status.disk_slow), (vec![0], false));
}

/// Waits for `span`, all through which these nodes' loops are busy.
pub fn wait_with_busy(cluster: &mut Cluster, busy: &[NodeId], span: Micros) {
    const STEP: Micros = 5 * MILLISECOND;
    for _ in 0..span / STEP {
        cluster.now += STEP;
        busy.iter().for_each(|&node| crate::cells::tell(cluster, node, |node| node.report_delay(STEP)));
        (0..=GATE).for_each(|node| cluster.flush(node));
        cluster.drain();
    }
}

/// The groups that a replica leads after each run of its syncs. A run is their number, and the milliseconds of each.
fn leads_after_syncs<const N: usize>(busy: &[NodeId], runs: [(u32, Micros); N]) -> [usize; N] {
    let (mut cluster, slow) = (Cluster::with_groups(3), UNITS[0]);
    cluster.wait(3 * SECOND);
    wait_with_busy(&mut cluster, busy, SECOND);
    cluster.hung_logs.entry(slow).or_default();
    runs.map(|(syncs, milliseconds)| {
        for _ in 0..syncs {
            cluster.send(&format!("increment w {}", cluster.now));
            wait_with_busy(&mut cluster, busy, milliseconds * MILLISECOND);
            while cluster.sync_one(slow) {}
        }
        cluster.status(slow).leads.len()
    })
}

#[test]
fn a_leader_with_a_slow_disk_gives_way_to_peers_that_are_short_of_time_only_if_a_sync_is_stuck() {
    assert_eq!(leads_after_syncs(&[], [(15, 100)]), [0]);
    assert_eq!(leads_after_syncs(&UNITS, [(50, 100), (1, 1000)]), [1, 0]);
}

#[test]
fn a_replica_whose_disk_has_just_recovered_takes_its_group_back_only_from_peers_that_are_short_of_time() {
    let leads = [&[], &UNITS[1..]].map(|busy| leads_after_syncs(busy, [(1, 1000), (600, 5)]));
    assert_eq!(leads, [[0, 0], [0, 1]]);
}

#[test]
fn a_group_returns_to_a_replica_that_falls_behind_for_a_moment_in_every_second() {
    let (mut cluster, preferred) = (Cluster::with_groups(3), UNITS[0]);
    cluster.kill(preferred);
    cluster.wait(5 * SECOND);
    cluster.start(preferred);
    let has_returned = (0..8).any(|_| {
        for tick in 0..9 {
            cluster.cut_links.clear();
            (tick < 2).then(|| cluster.disconnect(&UNITS[1..], &[preferred]));
            (0..12).for_each(|key| _ = cluster.send(&format!("increment w{key} {}", cluster.now)));
            wait_with_busy(&mut cluster, &[], 100 * MILLISECOND);
        }
        cluster.status(preferred).leads == [0]
    });
    assert!(has_returned);
}

#[test]
fn the_lead_moves_at_most_once_while_every_disk_is_slow() {
    let mut cluster = settled();
    let before = term(&cluster, UNITS[0]);
    work(&mut cluster, &UNITS, 30 * SECOND);
    assert!(UNITS.iter().all(|&node| cluster.status(node).disk_slow && term(&cluster, node).0 <= before.0 + 1));
}

/// Stalls every replica's disk for 650 ms, beginning `after` the cluster has settled.
fn check_that_a_shared_stall_moves_no_leader(after: Micros) {
    let mut cluster = settled();
    cluster.wait(after);
    let before = term(&cluster, UNITS[0]);
    UNITS.into_iter().for_each(|node| _ = cluster.hung_logs.entry(node).or_default());
    cluster.send("increment u more");
    cluster.wait(650 * MILLISECOND);
    mend_disks(&mut cluster);
    cluster.wait(10 * SECOND);
    assert_eq!(UNITS.map(|node| term(&cluster, node)), [before; 3], "the lead has moved");
}

#[test]
fn a_stall_of_a_disk_that_all_replicas_share_moves_no_leader() {
    check_that_a_shared_stall_moves_no_leader(0);
}

/// Bug 2390.
#[test]
fn a_shared_stall_moves_no_leader_wherever_it_falls_between_heartbeats() {
    (0..50).for_each(|step| check_that_a_shared_stall_moves_no_leader(step * 10 * MILLISECOND));
}

#[test]
fn a_draining_leader_hands_over_and_its_successor_repeats_the_call_under_the_same_key() {
    let (mut cluster, leader) = (settled(), FLOWS[0]);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    let buy = cluster.send("buy k 1");
    cluster.wait(50 * MILLISECOND);
    // A handover waits for a first attempt, but not for a retry.
    cluster.time_out_calls();
    cluster.run_until(|it| !it.hanging.is_empty());
    cluster.stuck = None;
    cluster.input(leader, Input::Drain);
    assert!(!cluster.status(leader).ready && !cluster.is_drained(leader));
    cluster.wait(150 * MILLISECOND);
    assert!(cluster.is_drained(leader));
    cluster.kill(leader);
    assert_ne!(cluster.answer(buy), "504");
    assert!(matches!(&cluster.calls[..], [a, b, c] if a == b && b == c), "{:?}", cluster.calls);
}

#[test]
fn a_draining_leader_gives_way_even_to_a_peer_that_is_low_on_space_but_not_to_one_that_drains() {
    let (mut cluster, [leader, draining, low]) = (settled(), UNITS);
    cluster.input(low, Input::DiskSpace { low: true });
    cluster.wait(SECOND);
    [draining, leader].into_iter().for_each(|node| cluster.input(node, Input::Drain));
    cluster.wait(150 * MILLISECOND);
    assert_eq!(leaders(&cluster, &UNITS), [low]);
}

#[test]
fn a_shard_that_drains_all_at_once_waits_for_no_successor() {
    let mut cluster = settled();
    UNITS.into_iter().for_each(|node| cluster.input(node, Input::Drain));
    cluster.drain();
    assert!(UNITS.iter().all(|&node| cluster.is_drained(node)));
}

#[test]
fn reads_go_around_a_replica_that_drains() {
    let mut cluster = settled();
    cluster.input(SETS[0], Input::Drain);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.drain();
    (0..20).for_each(|n| _ = cluster.ask(&format!("read k{n}")));
    assert_eq!(SETS.map(|node| cluster.figure(node, "reads")), [0, 20, 20]);
}

#[test]
fn a_draining_gateway_finishes_what_it_has_begun() {
    let mut cluster = settled();
    let add = cluster.send("add k a");
    cluster.input(GATE, Input::Drain);
    assert!(!cluster.status(GATE).ready && !cluster.is_drained(GATE));
    assert_eq!(cluster.answer(add), "Done");
    assert!(cluster.is_drained(GATE));
}

#[test]
fn a_replica_that_starts_alone_is_not_ready() {
    let mut cluster = settled();
    cluster.cut_off.insert(SETS[1]);
    cluster.start(SETS[1]);
    cluster.wait(5 * SECOND);
    assert!(!cluster.status(SETS[1]).ready);
    cluster.cut_off.clear();
    cluster.wait(SECOND);
    assert!(cluster.status(SETS[1]).ready);
}

#[test]
fn a_replica_that_comes_back_is_not_ready_before_its_log_is_level() {
    let (mut cluster, [leader, away, _]) = (settled(), UNITS);
    cluster.kill(away);
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("increment u more{n}")), "Done"));
    cluster.start(away);
    cluster.run_until(|cluster| cluster.status(away).ready);
    assert_eq!(cluster.status(away).log_ends, cluster.status(leader).log_ends);
}

#[test]
fn a_gateway_is_not_ready_while_it_is_cut_off_from_every_replica() {
    let mut cluster = settled();
    for (cut, is_ready) in [(SETS.to_vec(), true), ([FLOWS, UNITS].concat(), false)] {
        cluster.cut_from_gateway.extend(cut);
        cluster.send("add k a");
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.status(GATE).ready, is_ready);
    }
    cluster.cut_from_gateway.clear();
    cluster.wait(SECOND);
    assert!(cluster.status(GATE).ready);
}
