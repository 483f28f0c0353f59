//! The limits on time hold beside slow disks, and through a split.

use becalm_node::*;

use crate::cluster::{Cluster, Data, GATE, SETS};
use crate::early_answers::scripted;

const SLOW_SYNC: Micros = 620 * MILLISECOND;
const CONFIRMED: &str = ":sealed a:took:called:committed";

#[test]
fn a_checkout_ends_within_ten_seconds_on_slow_disks() {
    assert_eq!(checkout_if_each_batch_takes(SLOW_SYNC), CONFIRMED);
}

/// A host syncs the log and then the anchor, unless one sync serves for both.
// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the checkout is late")]
fn so_it_does_if_each_batch_takes_two_syncs() {
    assert_eq!(checkout_if_each_batch_takes(2 * SLOW_SYNC), CONFIRMED, "the checkout is late");
}

fn checkout_if_each_batch_takes(span: Micros) -> String {
    let mut cluster = scripted(|_| {});
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.quiesce();
    cluster.hung_logs.extend((0..GATE).map(|node| (node, Default::default())));
    let mut syncing = [None::<(Micros, usize)>; GATE as usize];
    let buy = cluster.send("run k 0 stcE");
    loop {
        cluster.wait(5 * MILLISECOND);
        for (node, sync) in (0..).zip(&mut syncing) {
            if let Some((_, batches)) = sync.take_if(|it| it.0 <= cluster.now) {
                cluster.sync_together(node, batches);
            }
            let waiting = cluster.hung_logs[&node].len();
            *sync = sync.or((waiting > 0).then_some((cluster.now + span, waiting)));
        }
        if let Some(answer) = cluster.answer_so_far(buy) {
            return answer;
        }
    }
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a balancer finds no front")]
fn some_front_of_a_shard_is_ready_all_through_its_split() {
    let mut cluster = Cluster::with_groups(1);
    let recut = cluster.prepare(0, 2, 1);
    cluster.commit(&recut);
    let mut running = SETS.to_vec();
    for (machine, source) in SETS.into_iter().enumerate() {
        cluster.wait(100 * MILLISECOND);
        assert!(running.iter().any(|&node| cluster.status(node).ready), "a balancer finds no front");
        cluster.switch(&recut, machine);
        running.retain(|&node| node != source);
        running.extend(recut.heirs.iter().map(|heir| heir.replicas[machine]));
    }
}

#[test]
fn a_cached_key_is_served_while_a_wave_of_others_waits_for_the_disk() {
    const COLD_KEYS: usize = 5000;
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 1 << 30);
    (0..COLD_KEYS).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
    SETS.into_iter().for_each(|node| cluster.input_once(node, Input::Checkpoint));
    cluster.wait(SECOND);
    SETS.into_iter().for_each(|node| cluster.restart_with(node, Data { slow: true, ..cluster.data(node) }));
    cluster.quiesce();
    assert_eq!(cluster.ask("add warm a"), "Done");
    cluster.fetches_hang = true;
    assert_eq!(cluster.ask("add warm b"), "Done");
    let mut numbers = 0..;
    let mut answers = Vec::new();
    for _ in 0..20 {
        answers.push(cluster.send("read warm"));
        numbers.by_ref().take(COLD_KEYS / 20).for_each(|n| _ = cluster.send(&format!("read k{n}")));
        cluster.wait(50 * MILLISECOND);
    }
    assert!(cluster.figure(SETS[0], "fetches") > 0);
    let late = answers.into_iter().filter(|&id| cluster.answer_so_far(id).as_deref() != Some("open ab")).count();
    assert_eq!(late, 0, "it waits behind them");
}
