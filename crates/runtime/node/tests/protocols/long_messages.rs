//! Messages of several MiB, whose copies could fill a link.

use std::collections::{BTreeMap, VecDeque};

use becalm_node::{Input, MILLISECOND, Micros, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};

/// How often the gateway sends a request again in the second for which none of its packets arrives.
fn resends(request: &str) -> u64 {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    assert_ne!(cluster.ask("buy other 1"), "504");
    cluster.cut_links.extend(SETS.iter().chain(&FLOWS).map(|&node| (GATE, node)));
    let before = cluster.figure(GATE, "resends");
    cluster.send(request);
    cluster.wait(SECOND);
    cluster.figure(GATE, "resends") - before
}

#[test]
fn a_long_message_is_given_time_to_arrive_before_it_is_sent_again() {
    // A purchase has its key twice, so both carry 6 MiB.
    let half = "x".repeat(3 << 20);
    for (short, long) in [("add k b", format!("add k {half}{half}")), ("buy k 1", format!("buy {half} 1"))] {
        assert_eq!([resends(short), resends(&long)].map(|count| count.min(2)), [2, 1], "{short}");
    }
}

#[test]
fn a_leader_keeps_its_place_while_a_long_entry_crosses_a_slow_link() {
    const BYTES_IN_10_MS: usize = 30_000;
    let (mut cluster, mut sent) = (Cluster::new(), BTreeMap::new());
    let leader = cluster.leader(FLOWS);
    let followers = Vec::from_iter(FLOWS.into_iter().filter(|&node| node != leader));
    cluster.disconnect(&[leader], &followers);
    cluster.send(&format!("say {} 1", "x".repeat(3 << 20)));
    for _ in 0..500 {
        cluster.wait(10 * MILLISECOND);
        for &follower in &followers {
            let sent = sent.entry(follower).or_insert(0);
            *sent += BYTES_IN_10_MS;
            while let Some(first) = cluster.lost.iter().position(|packet| packet.1 == follower)
                && cluster.lost[first].2.len() <= *sent
            {
                let (from, _, bytes) = cluster.lost.remove(first);
                *sent -= bytes.len();
                cluster.input(follower, Input::Packet { from, bytes: &bytes });
            }
        }
        assert!(cluster.status(leader).leader, "a long entry has deposed its leader");
    }
}

/// Links on which each packet takes its turn, at so many bytes in a millisecond. Gives the bytes that they have carried.
/// A packet may also wait for the next timer of some node.
fn over_slow_links(cluster: &mut Cluster, rate: u64, span: Micros, meanwhile: impl FnMut(&mut Cluster)) -> usize {
    over_links_in_steps(cluster, rate, span, Cluster::wait, meanwhile)
}

pub fn over_links_in_steps(
    cluster: &mut Cluster,
    rate: u64,
    span: Micros,
    step: fn(&mut Cluster, Micros),
    mut meanwhile: impl FnMut(&mut Cluster),
) -> usize {
    let (end, mut carried) = (cluster.now + span, 0);
    let mut links = BTreeMap::<_, (Micros, VecDeque<(Micros, Vec<u8>)>)>::new();
    while cluster.now < end {
        for (from, to, packet) in std::mem::take(&mut cluster.lost) {
            let (free_at, packets) = links.entry((from, to)).or_default();
            *free_at = cluster.now.max(*free_at) + packet.len() as u64 * MILLISECOND / rate;
            packets.push_back((*free_at, packet));
        }
        for (&(from, to), (_, packets)) in &mut links {
            while let Some((_, bytes)) = packets.pop_front_if(|packet| packet.0 <= cluster.now) {
                carried += bytes.len();
                cluster.input(to, Input::Packet { from, bytes: &bytes });
            }
        }
        meanwhile(cluster);
        step(cluster, MILLISECOND);
    }
    carried
}

#[test]
fn a_long_entry_crosses_a_slow_link_once_while_its_leader_goes_on_answering_reads() {
    let (mut cluster, [leader, followers @ ..]) = (Cluster::tuned(|it| it.retained_bytes = 1 << 30), UNITS);
    assert_eq!(cluster.ask("increment u a"), "Done");
    cluster.disconnect(&[leader], &followers);
    cluster.send(&format!("increment v {}", "x".repeat(4 << 20)));
    let (mut reads, mut read_at) = (Vec::new(), cluster.now);
    let carried = over_links_in_steps(&mut cluster, 1000, 12 * SECOND, crate::after_a_burst::step, |cluster| {
        assert!(cluster.status(leader).leader, "a long entry has deposed its leader");
        if cluster.now >= read_at && reads.len() < 20 {
            read_at = cluster.now + 300 * MILLISECOND;
            reads.push(cluster.send("count u"));
        }
    });
    assert!(carried < 2 * (5 << 20), "the links carried {carried} bytes");
    cluster.cut_links.clear();
    assert!(reads.into_iter().all(|id| cluster.answer(id) == "Units([1])"));
    assert_eq!(cluster.ask("count v"), "Units([1])");
}

#[test]
fn a_replica_catches_up_on_a_large_key_over_a_slow_link_without_a_flood_of_copies() {
    let (mut cluster, [first, second, new]) = (Cluster::new(), SETS);
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(4 << 20))), "Done");
    cluster.quiesce();
    cluster.restart_with(new, Data::default());
    cluster.disconnect(&[first, second], &[new]);
    let carried = over_slow_links(&mut cluster, 1000, 20 * SECOND, |_| {});
    assert!(cluster.status(new).ready && carried < 9 << 20, "the links carried {carried} bytes");
}

#[test]
fn a_follower_behind_a_slow_link_is_sent_a_long_entry_once_while_the_group_goes_on() {
    let (mut cluster, [leader, slow, _]) = (Cluster::tuned(|it| it.retained_bytes = 1 << 30), UNITS);
    cluster.disconnect(&[leader], &[slow]);
    assert_eq!(cluster.ask(&format!("increment v {}", "x".repeat(4 << 20))), "Done");
    let (began, mut count) = (cluster.now, 0);
    let carried = over_slow_links(&mut cluster, 1000, 10 * SECOND, |cluster| {
        if cluster.now > began + count * 100 * MILLISECOND && count < 60 {
            count += 1;
            cluster.send(&format!("increment u {count}"));
        }
    });
    assert!(carried < 5 << 20, "the link carried {carried} bytes");
    assert_eq!(cluster.status(slow).log_ends, cluster.status(leader).log_ends);
}

#[test]
fn anti_entropy_sends_a_large_key_over_a_slow_link_once() {
    let (mut cluster, [first, second, behind]) = (Cluster::new(), SETS);
    cluster.disconnect(&[GATE, second], &[behind]);
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(4 << 20))), "Done");
    cluster.cut_off.extend([GATE, second]);
    cluster.lost.clear();
    cluster.cut_links = [(first, behind)].into();
    let carried = over_slow_links(&mut cluster, 1000, 15 * SECOND, |_| {});
    assert!(carried < 5 << 20, "the link carried {carried} bytes");
    assert_eq!(cluster.status(behind).digest, cluster.status(first).digest);
}

#[test]
fn a_long_message_arrives_whole_though_its_pieces_are_lost_repeated_and_reordered() {
    let text = String::from_iter((0..400_000).map(|n| format!("{n:x}")));
    for seed in 1..=10u64 {
        let (mut cluster, mut random) = (Cluster::new(), seed);
        let mut below = |limit: usize| {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
            (random >> 33) as usize % limit
        };
        cluster.disconnect(&[GATE], &FLOWS);
        let say = cluster.send(&format!("say {text} 1"));
        for _ in 0..300 {
            while !cluster.lost.is_empty() {
                let at = below(cluster.lost.len());
                let (from, to, bytes) = if below(5) == 0 { cluster.lost[at].clone() } else { cluster.lost.remove(at) };
                if below(20) > 0 {
                    cluster.input(to, Input::Packet { from, bytes: &bytes });
                }
                cluster.drain();
            }
            cluster.wait(10 * MILLISECOND);
        }
        assert!(cluster.answer(say).contains(&text), "with seed {seed}");
    }
}

#[test]
fn a_long_request_is_not_sent_again_while_it_is_still_arriving() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("pay k 1"), "Done");
    cluster.disconnect(&[GATE], &FLOWS);
    let pay = cluster.send(&format!("pay k {}", "x".repeat(4 << 20)));
    let carried = over_slow_links(&mut cluster, 1000, 8 * SECOND, |_| {});
    assert!(carried < 5 << 20, "the links carried {carried} bytes");
    assert_eq!(cluster.answer(pay), "Done");
}

/// A packet's header has the clock, whose lead only that batch saves.
#[test]
fn a_replica_that_has_just_started_acknowledges_no_piece_before_its_first_batch_is_synced() {
    let (mut cluster, [leader, follower, _]) = (Cluster::tuned(|it| it.retained_bytes = 1 << 30), UNITS);
    cluster.disconnect(&[leader], &[follower]);
    assert_eq!(cluster.ask(&format!("increment v {}", "x".repeat(1 << 20))), "Done");
    cluster.hung_logs.entry(follower).or_default();
    cluster.start(follower);
    cluster.history.clear();
    cluster.deliver_lost(leader, follower);
    assert_eq!(cluster.packets(&[follower], &[leader]), []);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a slow link has deposed its leader")]
fn a_leader_keeps_its_place_while_many_short_entries_fill_a_slow_link() {
    let mut cluster = Cluster::tuned(|it| *it = becalm_node::Tuning { bucket_bits: 4, ..Default::default() });
    let [leader, followers @ ..] = UNITS;
    cluster.disconnect(&[leader], &followers);
    let mut keys = 0..60;
    over_slow_links(&mut cluster, 250, 8 * SECOND, |it| {
        keys.next().into_iter().for_each(|n| _ = it.send(&format!("increment {n}{} a", "x".repeat(10_000))));
        assert!(it.status(leader).leader, "a slow link has deposed its leader");
    });
}
