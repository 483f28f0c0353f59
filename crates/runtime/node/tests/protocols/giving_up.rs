//! A step is `unavailable` only if its shard has been tried in vain, and not because its own node was slow to ask.

use becalm_node::{MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::edits::run;
use crate::program::HESITANT;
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
