//! What the work in the background costs. It gives the same answers when it is wasteful, so these count and measure.

use becalm_node::{MILLISECOND, SECOND, Tuning};

use crate::cluster::{Cluster, Data, GATE, SETS, UNITS};

/// The usual sizes, in place of the tiny ones of the other tests.
fn roomy(tuning: &mut Tuning) {
    *tuning = Tuning { bucket_bits: 14, ..Tuning::default() };
}

fn add(cluster: &mut Cluster, keys: usize, bytes: usize) {
    (0..keys).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} {}", "x".repeat(bytes))), "Done"));
}

#[test]
fn a_checkpoint_is_taken_when_the_log_is_three_quarters_to_all_of_its_budget() {
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 100_000);
    add(&mut cluster, 1000, 1000);
    assert!((10..=14).contains(&cluster.figure(SETS[0], "checkpoints")));
}

#[test]
fn the_cache_gives_way_to_the_stores_index_but_keeps_a_quarter_of_its_budget() {
    // A checkpoint is due when a quarter to a third of the cache is new, and these writes take 2.2 MB.
    for (index_bytes, checkpoints) in [(0, 5..=7), (600_000, 10..=14), (5_000_000, 21..=29)] {
        let mut cluster = Cluster::tuned(|tuning| (tuning.cache_bytes, tuning.log_bytes) = (1_200_000, 1 << 30));
        let mut data = cluster.data(SETS[0]);
        data.index_bytes = index_bytes;
        cluster.put_data(SETS[0], data);
        add(&mut cluster, 2000, 1020);
        let taken = cluster.figure(SETS[0], "checkpoints");
        assert!(checkpoints.contains(&taken), "{taken} with an index of {index_bytes} bytes");
    }
}

#[test]
fn replicas_compare_digests_a_few_times_a_second_and_not_after_every_write() {
    let mut cluster = Cluster::tuned(roomy);
    cluster.history.clear();
    for n in 0..100 {
        assert_eq!(cluster.ask(&format!("add k{n} a")), "Done");
        cluster.now += 10 * MILLISECOND;
    }
    let packets = cluster.packets(&[SETS[0]], &[SETS[1]]).len();
    assert!(packets <= 20, "{packets}: a second has 4 heartbeats, 5 offers and 5 answers");
}

#[test]
fn scattered_keys_are_repaired_some_dozens_at_a_time() {
    let mut cluster = Cluster::tuned(roomy);
    cluster.cut_off.insert(SETS[2]);
    add(&mut cluster, 300, 10);
    cluster.wait(SECOND);
    cluster.cut_off.clear();
    cluster.history.clear();
    cluster.quiesce();
    let packets = cluster.packets(&[SETS[0]], &[SETS[2]]).len();
    assert!((15..50).contains(&packets), "{packets}");
}

#[test]
fn a_replica_catches_up_in_small_packets_from_what_its_peers_have_in_their_stores() {
    let mut cluster = Cluster::tuned(|tuning| (tuning.bucket_bits, tuning.chunk_bytes) = (8, 10_000));
    add(&mut cluster, 300, 1000);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.history.clear();
    cluster.restart_with(SETS[0], Data::default());
    cluster.quiesce();
    let longest = cluster.packets(&SETS, &[SETS[0]]).into_iter().max().unwrap();
    assert!((10_000..20_000).contains(&longest), "{longest} bytes");
}

#[test]
fn a_write_costs_a_leader_one_message_to_each_follower_and_the_answer() {
    let mut cluster = crate::stocked(1);
    cluster.wait(SECOND);
    cluster.ask("increment u a");
    cluster.drain();
    let before = cluster.figure(UNITS[0], "messages_sent");
    assert_eq!(cluster.ask("increment u b"), "Done");
    cluster.drain();
    assert_eq!(cluster.figure(UNITS[0], "messages_sent"), before + 3);
}

#[test]
fn a_follower_that_missed_many_small_entries_is_sent_them_together() {
    let mut cluster = Cluster::tuned(roomy);
    cluster.wait(SECOND);
    cluster.cut_off.insert(UNITS[1]);
    (0..200).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster.drain();
    cluster.cut_off.clear();
    let before = cluster.figure(UNITS[0], "messages_sent");
    cluster.run_until(|cluster| cluster.figure(UNITS[1], "consensus_entries") > 200);
    let sent = cluster.figure(UNITS[0], "messages_sent") - before;
    assert!(sent < 30, "{sent}");
}

#[test]
fn the_pauses_between_the_attempts_of_a_call_double_up_to_two_seconds() {
    let mut cluster = crate::stocked(1);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(600 * MILLISECOND);
    assert_eq!(cluster.figure(GATE, "resends"), 0, "the gateway is patient with a workflow");
    cluster.wait(7500 * MILLISECOND);
    // At 0, 0.05, 0.15, 0.35, 0.75, 1.55, 3.15, 5.15 and 7.15 s.
    assert_eq!(cluster.calls.len(), 9);
}

#[test]
fn a_store_that_is_quick_is_read_on_the_nodes_own_thread() {
    let mut cluster = crate::stocked(1);
    assert_eq!([cluster.ask("add k a"), cluster.ask("count u")], ["Done", "Units([1])"]);
    assert_eq!([SETS[0], UNITS[0]].map(|node| cluster.figure(node, "fetches")), [0, 0]);
}

#[test]
fn the_messages_of_one_turn_share_a_packet() {
    let mut cluster = Cluster::new();
    cluster.history.clear();
    assert_eq!(cluster.ask_checked("add_to_each a,b,c,d x"), "Done");
    assert_eq!(cluster.packets(&[GATE], &[SETS[0]]).len(), 1);
}

#[test]
fn many_writes_that_wait_for_a_sign_of_life_share_one_ping() {
    let mut cluster = Cluster::new();
    cluster.disconnect(&[GATE], &SETS);
    cluster.wait(2 * SECOND);
    cluster.lost.clear();
    (0..10).for_each(|n| _ = cluster.send(&format!("add k{n} a")));
    cluster.drain();
    assert_eq!(cluster.lost.len(), SETS.len());
}

#[test]
fn a_leader_stops_sending_entries_to_a_follower_that_does_not_answer() {
    let mut cluster = Cluster::new();
    cluster.wait(SECOND);
    cluster.disconnect(&[UNITS[1]], &[UNITS[0]]);
    cluster.drain();
    cluster.history.clear();
    (0..200).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    assert_eq!(cluster.packets(&[UNITS[0]], &[UNITS[1]]).len(), 64);
}

#[test]
fn a_restarted_replica_offers_a_long_list_of_buckets_without_the_usual_pauses() {
    let mut cluster = Cluster::tuned(|tuning| *tuning = Tuning { bucket_bits: 18, ..Tuning::default() });
    add(&mut cluster, 20_000, 1);
    cluster.quiesce();
    cluster.start(SETS[0]);
    cluster.wait(100 * MILLISECOND);
    // Two offers of 8,192 have gone to each peer, and the rest is left for the next tick.
    assert!(cluster.figure(SETS[0], "unconfirmed_buckets") < 2 * 8192);
}

/// Seals a key of 100 KB this many times. Each workflow then finds no units, and releases the key.
fn seal_and_release(cluster: &mut Cluster, times: usize) -> [u64; 2] {
    add(cluster, 1, 100_000);
    cluster.quiesce();
    let figures = |cluster: &Cluster| ["log_bytes", "checkpoints"].map(|name| cluster.figure(SETS[0], name));
    let before = figures(cluster);
    (0..times).for_each(|n| assert!(cluster.ask(&format!("buy k0 {n}")).starts_with("Short")));
    let after = figures(cluster);
    [after[0] - before[0], after[1] - before[1]]
}

#[test]
fn a_release_does_not_log_the_facts_that_a_replica_has() {
    let [logged, _] = seal_and_release(&mut Cluster::tuned(roomy), 10);
    assert!(logged < 1000, "{logged} bytes");
}

#[test]
fn short_records_that_rewrite_a_large_value_bring_on_a_checkpoint() {
    let [_, checkpoints] = seal_and_release(&mut Cluster::tuned(|tuning| tuning.log_bytes = 50_000), 20);
    assert!((4..=7).contains(&checkpoints), "{checkpoints}");
}
