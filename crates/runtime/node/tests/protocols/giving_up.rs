//! A step is `unavailable` only if its shard has been tried in vain, and not because its own node was slow to ask,
//! or because there was no room for the answer.

use becalm_node::{BULK_BYTES, MILLISECOND, NodeId, Op, Outcome, Program, SECOND};

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::edits::run;
use crate::program::{HESITANT, role, show};
use crate::stocked;

/// The counter commits one take at a time, each in 50 ms, and never stops answering.
#[test]
fn a_take_does_not_give_up_while_it_waits_for_credits_at_a_shard_that_answers() {
    let mut cluster = stocked(0);
    cluster.tune = Some(|tuning| tuning.credits = 1..=1);
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    // This tells the workflows' leader of the counter's grant.
    cluster.ask("buy first 1");
    cluster.disconnect(&FLOWS, &SETS);
    let buys = Vec::from_iter((0..120).map(|n| cluster.send(&format!("buy k{n} 1"))));
    cluster.wait(SECOND / 2);
    cluster.cut_links.clear();
    cluster.hung_logs.extend(UNITS.map(|node| (node, Default::default())));
    for _ in 0..160 {
        cluster.wait(50 * MILLISECOND);
        sync(&mut cluster, UNITS);
    }
    cluster.hung_logs.clear();
    buys.into_iter().for_each(|buy| assert_eq!(cluster.answer(buy), r#"Short(["u"])"#));
}

fn sync(cluster: &mut Cluster, shard: [NodeId; 3]) {
    shard.into_iter().for_each(|node| while cluster.sync_one(node) {});
}

#[test]
fn a_take_does_not_give_up_on_one_lost_packet_when_its_own_node_has_stood_still() {
    let mut cluster = stocked(1);
    cluster.disconnect(&FLOWS, &UNITS);
    let buy = cluster.send("buy k 1");
    cluster.wait(50 * MILLISECOND);
    cluster.cut_links.clear();
    cluster.fast.extend(FLOWS.map(|node| (node, 3 * SECOND)));
    assert_eq!(cluster.answer(buy), "sealed ");
}

#[test]
fn a_seal_does_not_give_up_on_a_lock_because_its_own_shard_is_slow_to_commit() {
    let mut cluster = stocked(0);
    run(&mut cluster, Some(&HESITANT));
    cluster.hung_logs.extend(FLOWS.map(|node| (node, Default::default())));
    let buys = ["buy k 1", "buy k 2"].map(|it| cluster.send(it));
    cluster.wait(3200 * MILLISECOND);
    sync(&mut cluster, FLOWS);
    cluster.hung_logs.clear();
    assert_eq!(buys.map(|buy| cluster.answer(buy)), ["sealed ", "Busy"]);
}

/// Drops every packet with much data, as a host does whose queue is full.
fn drop_long_packets(cluster: &mut Cluster) {
    cluster.tamper = Some(Box::new(|packet| packet.truncate(if packet.len() > BULK_BYTES { 0 } else { usize::MAX })));
}

/// The answers from the key `k` are dropped.
fn with_a_large_key() -> Cluster {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(2 * BULK_BYTES))), "Done");
    cluster.quiesce();
    drop_long_packets(&mut cluster);
    cluster
}

#[test]
fn neither_a_seal_nor_one_behind_it_gives_up_while_its_answers_are_dropped_for_want_of_room() {
    for dead in [&[][..], &SETS[..1]] {
        let mut cluster = with_a_large_key();
        dead.iter().for_each(|&node| cluster.kill(node));
        let buys = ["buy k 1", "buy k 2"].map(|it| cluster.send(it));
        cluster.wait(6 * SECOND);
        cluster.tamper = None;
        let answers = buys.map(|buy| cluster.answer(buy).chars().take(11).collect::<String>());
        assert_eq!(answers, ["sealed xxxx", "Busy"]);
    }
}

#[test]
fn a_read_does_not_give_up_while_a_leaders_answers_are_dropped_for_want_of_room() {
    static HEARING: Program = role(
        1,
        &[(0, 1, |cx, _| {
            let key = vec![b'x'; 2 * BULK_BYTES].into();
            let read = Op::LeaderRead { table: 2, keys: vec![key], may_give_up: true };
            Box::pin(async move {
                let outcome = cx.perform(1, read).await;
                show(if let Outcome::Values(_) = outcome { Outcome::Done } else { outcome })
            })
        })],
    );
    let mut cluster = Cluster::new();
    assert!(cluster.ask(&format!("say {} 1", "x".repeat(2 * BULK_BYTES))).starts_with("Folded"));
    run(&mut cluster, Some(&HEARING));
    // The request is as long as the answer, which has the key as its value, so only the latter's direction is filtered.
    cluster.disconnect(&UNITS, &FLOWS);
    let read = cluster.send("buy k 1");
    for _ in 0..120 {
        cluster.wait(50 * MILLISECOND);
        cluster.lost.retain(|(.., packet)| packet.len() <= BULK_BYTES);
        UNITS.into_iter().for_each(|from| FLOWS.into_iter().for_each(|to| cluster.deliver_lost(from, to)));
    }
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(read), "Done");
}

#[test]
fn a_seal_of_a_large_key_gives_up_in_its_usual_time_if_most_replicas_are_dead_or_cannot_sync() {
    let faults: [fn(&mut Cluster, NodeId); 2] =
        [Cluster::kill, |cluster, node| _ = cluster.hung_logs.insert(node, Default::default())];
    for fault in faults {
        let mut cluster = with_a_large_key();
        SETS[1..].iter().for_each(|&node| fault(&mut cluster, node));
        let began = cluster.now;
        assert_eq!(cluster.ask("buy k 1"), "Unavailable");
        assert!(cluster.now < began + 3200 * MILLISECOND);
    }
}

#[test]
fn a_seal_whose_answers_were_being_dropped_gives_up_once_its_shard_is_cut_off() {
    let mut cluster = with_a_large_key();
    let buy = cluster.send("buy k 1");
    cluster.wait(4 * SECOND);
    assert_eq!(cluster.answer_so_far(buy), None);
    cluster.cut_off.extend(SETS);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.answer_so_far(buy).as_deref(), Some("Unavailable"));
}

/// The link to the sets is congested. It delays every request for longer than a resend takes, and one key's for 5 s.
#[test]
fn a_seal_does_not_give_up_on_a_shard_that_is_answering_others_late() {
    let mut cluster = stocked(20);
    cluster.disconnect(&FLOWS, &SETS);
    cluster.send("buy unlucky 1");
    let mut on_the_way = std::collections::VecDeque::from(vec![Vec::new(); 8]);
    for turn in 0..200 {
        if turn % 20 == 3 {
            cluster.send(&format!("buy k{turn} 1"));
        }
        cluster.wait(10 * MILLISECOND);
        cluster.lost.retain(|packet| !packet.2.windows(7).any(|bytes| bytes == b"unlucky"));
        on_the_way.push_back(std::mem::take(&mut cluster.lost));
        for (from, to, packet) in on_the_way.pop_front().unwrap() {
            cluster.input(to, becalm_node::Input::Packet { from, bytes: &packet });
        }
    }
    cluster.cut_links.clear();
    let healed = cluster.now;
    assert_eq!(cluster.ask("buy unlucky 1"), "sealed ");
    assert!(cluster.now < healed + SECOND);
}

#[test]
fn a_seal_ends_on_a_path_that_loses_only_long_packets() {
    let mut cluster = with_a_large_key();
    cluster.send("buy k 1");
    cluster.wait(120 * SECOND);
    assert_eq!(cluster.figure(SETS[0], "frozen_keys"), 0, "the key is still frozen");
}

#[test]
fn a_seal_whose_answers_are_dropped_goes_on_for_as_long_as_other_long_answers_arrive() {
    let mut cluster = stocked(20);
    let mut fill = |key: &str, filler: &str| {
        assert_eq!(cluster.ask(&format!("add {key} {}", filler.repeat(2 * BULK_BYTES))), "Done");
    };
    fill("k", "x");
    (0..12).for_each(|turn| fill(&format!("other{turn}"), "y"));
    cluster.quiesce();
    let is_unlucky = |packet: &[u8]| packet.windows(100).any(|bytes| bytes == [b'x'; 100]);
    cluster.tamper = Some(Box::new(move |packet| packet.truncate(if is_unlucky(packet) { 0 } else { usize::MAX })));
    cluster.send("buy k 1");
    for turn in 0..12 {
        assert!(cluster.ask(&format!("buy other{turn} 1")).starts_with("sealed y"));
        cluster.wait(10 * SECOND);
    }
    cluster.tamper = None;
    assert!(cluster.ask("buy k 1").starts_with("sealed x"));
}
