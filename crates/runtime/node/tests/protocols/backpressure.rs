//! A disk that is slow, or has fallen behind, must neither hold up the node's thread nor fill its memory.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};

/// With 3 MiB, a node is overloaded at 1 MiB of changes that wait for a checkpoint, and ignores the network at 2 MiB.
fn with_small_caches() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.cache_bytes = Some(3 << 20);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster
}

fn add_100_kb(cluster: &mut Cluster, n: usize) -> String {
    cluster.ask(&format!("add k{n} {}", "x".repeat(100_000)))
}

#[test]
fn writes_are_refused_while_a_majority_cannot_finish_a_checkpoint() {
    let mut cluster = with_small_caches();
    cluster.hung_stores.extend(&SETS[1..]);
    let answers: Vec<_> = (0..20).map(|n| add_100_kb(&mut cluster, n)).collect();
    assert!(answers[..10].iter().all(|it| it == "Done") && answers[13..].iter().all(|it| it == "503"), "{answers:?}");
    assert_eq!(cluster.ask("read k19"), "open ", "reads go on, and what was refused was not stored");
}

#[test]
fn one_replica_that_cannot_finish_a_checkpoint_stops_no_write_and_stays_within_its_memory() {
    let mut cluster = with_small_caches();
    cluster.hung_stores.insert(SETS[0]);
    (0..60).for_each(|n| assert_eq!(add_100_kb(&mut cluster, n), "Done"));
    cluster.wait(3 * SECOND);
    assert!(cluster.figure(SETS[0], "cache_bytes") < 3 << 20);
}

#[test]
fn a_slow_store_is_read_off_the_nodes_thread_unless_the_key_is_cached() {
    let mut cluster = Cluster::new();
    let mut data = cluster.data(SETS[0]);
    data.slow = true;
    cluster.restart_with(SETS[0], data);
    cluster.quiesce();
    cluster.kill(SETS[1]);
    for request in ["add k a", "add k b"] {
        assert_eq!(cluster.ask(request), "Done");
        assert_eq!(cluster.figure(SETS[0], "fetches"), 1);
    }
}

#[test]
fn a_write_on_an_idle_node_is_one_batch_of_its_log() {
    let mut cluster = Cluster::new();
    let before = cluster.figure(SETS[0], "log_batches");
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(MILLISECOND);
    assert_eq!(cluster.figure(SETS[0], "log_batches"), before + 1);
}

#[test]
fn a_leader_that_cannot_commit_takes_on_only_a_few_mib() {
    let mut cluster = Cluster::tuned(crate::without_credits);
    assert_eq!(cluster.ask("increment u 0"), "Done");
    let [leader, peers @ ..] = UNITS;
    cluster.disconnect(&peers, &[leader]);
    (0..12).for_each(|n| _ = cluster.send(&format!("increment u {n}{}", "x".repeat(1_000_000))));
    cluster.wait(MILLISECOND);
    cluster.cut_from_gateway.extend(UNITS);
    cluster.cut_links.clear();
    cluster.deliver_lost(peers[0], leader);
    cluster.wait(3 * SECOND);
    cluster.cut_from_gateway.clear();
    // Two entries are in flight, and five deliveries take the waiting ones past 4 MiB.
    assert_eq!(cluster.ask("count u"), "Units([8])");
}

#[test]
fn a_leader_that_takes_on_nothing_new_still_takes_settlements_and_reads() {
    let mut cluster = Cluster::tuned(crate::without_credits);
    assert_eq!(cluster.ask("increment u 0"), "Done");
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    let buy = cluster.send("buy k 1");
    cluster.wait(10 * MILLISECOND);
    let [leader, peers @ ..] = UNITS;
    cluster.disconnect(&peers, &[leader]);
    (0..12).for_each(|n| _ = cluster.send(&format!("increment v {n}{}", "x".repeat(1_000_000))));
    cluster.wait(MILLISECOND);
    let count = cluster.send("count w");
    cluster.answer_calls();
    cluster.wait(MILLISECOND);
    // No copy of either can come from now on.
    cluster.cut_links.clear();
    cluster.disconnect(&[GATE], &UNITS);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.deliver_lost(peers[0], leader);
    cluster.wait(SECOND);
    assert_eq!(cluster.answer_so_far(count).as_deref(), Some("Units([0])"));
    assert_eq!(cluster.answer_so_far(buy).as_deref(), Some("sealed "));
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_in_flight"), 0);
}

#[test]
fn a_leader_that_cannot_reach_its_peers_holds_only_a_few_mib_of_reads() {
    let mut cluster = Cluster::tuned(crate::without_credits);
    let [leader, peers @ ..] = UNITS;
    cluster.disconnect(&peers, &[leader]);
    (0..12).for_each(|n| _ = cluster.send(&format!("count {n}{}", "x".repeat(1_000_000))));
    cluster.drain();
    cluster.deliver_lost(peers[0], leader);
    assert_eq!(cluster.figure(GATE, "requests_in_flight"), 12 - 5);
}

#[test]
fn a_shard_is_full_with_20_mib_of_journals_in_memory_until_their_workflows_end() {
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 1 << 30);
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&FLOWS, &SETS);
    for (workflows, is_full) in [(0..19, false), (19..21, true)] {
        for n in workflows {
            cluster.send(&format!("pay k{n} {}", "x".repeat(1 << 20)));
            cluster.drain();
        }
        assert_eq!(cluster.status(leader).full, is_full);
    }
    cluster.cut_links.clear();
    cluster.quiesce();
    assert!(!cluster.status(leader).full);
}
