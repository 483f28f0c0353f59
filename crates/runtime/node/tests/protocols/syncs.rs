//! A log whose syncs are slow, or hang.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, SETS, UNITS};
use crate::stocked;

/// A checkpoint slows its replica, and takes up to a third of the time until the next.
#[test]
fn the_replicas_of_a_shard_take_turns_at_checkpoints() {
    const BUDGET: u64 = 12_000;
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = BUDGET as usize);
    let (mut begun, mut logged_at) = (SETS.map(|node| cluster.figure(node, "checkpoints")), Vec::new());
    for n in 0.. {
        assert_eq!(cluster.ask(&format!("add k{n} {}", "x".repeat(50))), "Done");
        let before = std::mem::replace(&mut begun, SETS.map(|node| cluster.figure(node, "checkpoints")));
        let new = begun.iter().zip(before).filter(|&(&now, before)| now > before);
        logged_at.extend(new.map(|_| cluster.figure(SETS[0], "log_bytes")));
        if logged_at.len() >= 9 {
            break;
        }
    }
    assert!(logged_at.windows(2).all(|pair| pair[1] - pair[0] > BUDGET / 4), "{logged_at:?}");
}

/// The cluster's own host checks the order.
#[test]
fn a_checkpoint_is_handed_over_only_when_its_last_batch_is_synced() {
    let mut cluster = Cluster::new();
    let begun = cluster.figure(SETS[0], "checkpoints");
    cluster.hung_logs.entry(SETS[0]).or_default();
    (0..20).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} {}", "x".repeat(50))), "Done"));
    assert_eq!(cluster.figure(SETS[0], "checkpoints"), begun + 1);
    while cluster.sync_one(SETS[0]) {}
    assert_eq!(cluster.figure(SETS[0], "checkpoints"), begun + 2, "the first has ended, so the next could begin");
}

#[test]
fn a_replica_answers_for_its_synced_keys_until_a_sync_has_hung_for_a_second() {
    let mut cluster = Cluster::new();
    cluster.kill(SETS[2]);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.hung_logs.entry(SETS[0]).or_default();
    cluster.send("add j a");
    cluster.wait(800 * MILLISECOND);
    assert_eq!(cluster.ask("read k"), "open a");
    cluster.wait(300 * MILLISECOND);
    assert_eq!(cluster.ask("read k"), "503");
}

#[test]
fn a_leader_whose_log_hangs_gives_way() {
    let mut cluster = stocked(1);
    let old = cluster.leader(UNITS);
    cluster.hung_logs.entry(old).or_default();
    cluster.send("increment u a");
    cluster.wait(4 * SECOND);
    assert_eq!([cluster.ask("increment u a"), cluster.ask("count u")], ["Done", "Units([2])"]);
    assert_ne!(cluster.leader(UNITS), old);
}

#[test]
fn writes_are_refused_while_16_mib_wait_for_a_sync_and_are_taken_again_afterwards() {
    let mut cluster = Cluster::tuned(|tuning| {
        crate::without_credits(tuning);
        tuning.log_bytes = 1 << 30
    });
    let fact = "x".repeat(1 << 20);
    assert_eq!(cluster.ask("add k a"), "Done");
    SETS.into_iter().for_each(|node| _ = cluster.hung_logs.entry(node).or_default());
    // The answer to a read waits for no sync, and tells the gateway how the replica is.
    let add_and_look = |cluster: &mut Cluster, keys: std::ops::Range<usize>| {
        keys.for_each(|n| _ = cluster.send(&format!("add k{n} {fact}")));
        cluster.drain();
        (0..3).for_each(|_| assert_eq!(cluster.ask("read k"), "open a"));
        cluster.ask("add k a")
    };
    assert_eq!([add_and_look(&mut cluster, 0..15), add_and_look(&mut cluster, 15..17)], ["Done", "503"]);
    SETS.into_iter().for_each(|node| assert!(cluster.sync_one(node)));
    assert_eq!(add_and_look(&mut cluster, 0..0), "503", "16 of the 17 are still waiting");
    SETS.into_iter().for_each(|node| while cluster.sync_one(node) {});
    cluster.hung_logs.clear();
    cluster.wait(MILLISECOND);
    assert_eq!(cluster.ask("add j a"), "Done");
}
