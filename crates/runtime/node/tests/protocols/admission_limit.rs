//! A leader admits workflows at the pace at which the cluster does their work, and the rest are refused at their gateways.

use becalm_node::{MILLISECOND, SECOND};

use crate::after_a_burst::step;
use crate::cells::tell;
use crate::cluster::{Cluster, FLOWS, SETS, UNITS};

#[test]
fn a_leader_with_no_time_to_rest_admits_one_workflow_in_50_ms_beyond_its_limit_and_the_rest_once_it_has_time() {
    let flows = vec![FLOWS.into(), vec![10, 11, 12]];
    let mut cluster = Cluster::with_shards(1, vec![vec![SETS.into()], flows, vec![UNITS.into()]]);
    (0..60).for_each(|unit| assert_eq!(cluster.ask(&format!("increment u {unit}")), "Done"));
    let (leader, layout) = (cluster.leader(FLOWS), cluster.layout());
    let mut carts = (0..).map(|cart| format!("k{cart}")).filter(|cart| layout.shard_of(1, cart.as_bytes()).index == 0);
    cluster.disconnect(&SETS, &[leader]);
    let mut buys = Vec::from_iter(carts.by_ref().take(40).map(|cart| cluster.send(&format!("buy {cart} 1"))));
    cluster.wait(10 * MILLISECOND);
    (0..60).for_each(|_| tell(&mut cluster, leader, |node| node.report_delay(20 * MILLISECOND)));
    cluster.wait(100 * MILLISECOND);
    assert_eq!(cluster.figure(leader, "workflows"), 40);
    buys.extend(carts.take(20).map(|cart| cluster.send(&format!("buy {cart} 1"))));
    cluster.wait(75 * MILLISECOND);
    assert_eq!(cluster.figure(leader, "workflows"), 42);
    for _ in 0..50 {
        tell(&mut cluster, leader, |node| node.report_delay(MILLISECOND));
        step(&mut cluster, 10 * MILLISECOND);
    }
    assert_eq!(cluster.figure(leader, "workflows"), 60, "though the first are still at work");
    cluster.cut_links.clear();
    buys.into_iter().for_each(|buy| assert_eq!(cluster.answer(buy), "sealed "));
}

/// The counter's leader answers 8 steps in 40 ms, and each workflow has two, so it can serve 100 a second of the 300 that come.
#[test]
fn workflows_begin_at_the_pace_of_a_busy_counter_and_the_others_are_refused() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 8..=8);
    (0..700).for_each(|unit| assert_eq!(cluster.ask(&format!("increment u {unit}")), "Done"));
    assert_eq!(cluster.ask("buy first 1"), "sealed ");
    let (leader, counter) = (cluster.leader(FLOWS), cluster.leader(UNITS));
    let (before, mut buys) = (cluster.figure(leader, "workflows"), Vec::new());
    cluster.disconnect(&UNITS, &[leader]);
    for round in 0..250 {
        buys.extend((0..3).map(|number| cluster.send(&format!("buy k{round}-{number} 1"))));
        step(&mut cluster, 10 * MILLISECOND);
        if round % 4 == 3 {
            cluster.deliver_lost(counter, leader);
        }
        let in_flight = cluster.figure(leader, "workflows_in_flight");
        assert!(round < 150 || in_flight <= 50, "{in_flight} workflows are under way in round {round}");
    }
    let admitted = cluster.figure(leader, "workflows") - before;
    assert!((225..275).contains(&admitted), "{admitted}");
    cluster.cut_links.clear();
    cluster.wait(2 * SECOND);
    let answers = Vec::from_iter(buys.into_iter().map(|buy| cluster.answer(buy)));
    assert!(answers.iter().all(|it| it == "sealed " || it == "503"), "{answers:?}");
}

#[test]
fn a_full_group_stops_no_event_at_another_that_its_node_leads() {
    let mut cluster = Cluster::with_groups(6);
    cluster.wait(3 * SECOND);
    let (leader, layout) = (FLOWS[0], cluster.layout());
    let [full, other] = cluster.status(leader).leads[..] else { panic!("each replica leads two groups") };
    let keys_of = |group: u8| {
        let layout = &layout;
        (0..).map(|key| format!("k{key}")).filter(move |key| layout.group_of(1, key.as_bytes()).index == group)
    };
    let mut keys = keys_of(full);
    cluster.disconnect(&FLOWS, &SETS);
    for key in keys.by_ref().take(4) {
        cluster.send(&format!("pay {key} {}", "x".repeat(1 << 20)));
        cluster.drain();
    }
    assert!(cluster.status(leader).full);
    assert_eq!(cluster.ask(&format!("pay {} 1", keys.next().unwrap())), "503");
    let before = cluster.figure(leader, "workflows");
    keys_of(other).take(3).for_each(|key| _ = cluster.send(&format!("pay {key} 1")));
    cluster.wait(10 * MILLISECOND);
    assert_eq!(cluster.figure(leader, "workflows") - before, 3);
}
