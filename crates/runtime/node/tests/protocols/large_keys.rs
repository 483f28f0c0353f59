//! Keys and answers that are large beside a node's memory.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE, SETS};

/// The gateway reads nothing meanwhile, so all that a replica has sent it is still in that replica's memory.
#[test]
fn reads_of_one_large_key_stay_within_a_replicas_budget() {
    const BUDGET: usize = 16 << 20;
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = BUDGET);
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(4 << 20))), "Done");
    cluster.quiesce();
    cluster.disconnect(&SETS, &[GATE]);
    (0..16).for_each(|_| _ = cluster.send("read k"));
    cluster.drain();
    let held = SETS.map(|node| cluster.lost.iter().filter(|it| it.0 == node).map(|it| it.2.len()).sum::<usize>());
    assert!(
        held.iter().all(|&it| it <= BUDGET),
        "a replica holds more copies of a key than its budget allows: {held:?}"
    );
}

/// Runs for `span`, and gives the most that any of these nodes had on its account of memory.
fn most_on_account(cluster: &mut Cluster, nodes: &[NodeId], span: Micros) -> usize {
    let (end, most) = (cluster.now + span, std::cell::Cell::new(0));
    cluster.run_until(|cluster| {
        most.set(nodes.iter().map(|&node| cluster.figure(node, "flow_bytes")).fold(most.get(), u64::max));
        cluster.now >= end
    });
    most.get() as usize
}

#[test]
fn answers_from_a_large_key_are_on_the_account_until_they_have_arrived_or_are_given_up() {
    for is_sealed in [false, true] {
        let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 8 << 20);
        assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(1 << 20))), "Done");
        assert_eq!(cluster.ask("increment u a"), "Done");
        assert!(!is_sealed || cluster.ask("buy k 1").starts_with("sealed"));
        cluster.quiesce();
        cluster.disconnect(&SETS, &[GATE]);
        (0..40).for_each(|_| _ = cluster.send("read k"));
        let most = most_on_account(&mut cluster, &SETS, 6 * SECOND);
        assert!((1 << 20..8 << 20).contains(&most), "a replica had {most} bytes on its account");
        assert_eq!(most_on_account(&mut cluster, &SETS, 0), 0);
    }
}

#[test]
fn readers_of_a_huge_key_keep_out_neither_a_smaller_key_nor_a_seal() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 2 << 20);
    assert_eq!(cluster.ask(&format!("add huge {}", "x".repeat(3 << 20))), "Done");
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(100_000))), "Done");
    assert_eq!(cluster.ask("increment u a"), "Done");
    cluster.quiesce();
    // The gateway acknowledges no piece, so each answer from the huge key keeps its room for as long as it can.
    cluster.tamper = Some(Box::new(|packet| packet.truncate(if packet.len() > 200_000 { 0 } else { usize::MAX })));
    (0..16).for_each(|_| _ = cluster.send("read huge"));
    cluster.wait(200 * MILLISECOND);
    let began = cluster.now;
    assert!(cluster.ask("read k").starts_with("open") && cluster.ask("buy k 1").starts_with("sealed"));
    assert!(cluster.now < began + 100 * MILLISECOND, "something had to be sent again");
}

/// The answer to a repeat waits for the next commit.
#[test]
fn repeats_of_a_workflow_with_a_large_answer_stay_within_its_leaders_budget() {
    const BUDGET: usize = 4 << 20;
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = BUDGET);
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(200_000))), "Done");
    assert_eq!(cluster.ask("increment u a"), "Done");
    assert!(cluster.ask("buy k 1").starts_with("sealed"));
    cluster.quiesce();
    cluster.hung_logs.extend(FLOWS.map(|node| (node, Default::default())));
    let repeats = Vec::from_iter((0..100).map(|_| cluster.send("buy k 1")));
    let most = most_on_account(&mut cluster, &FLOWS, 50 * MILLISECOND);
    assert!((200_000..BUDGET).contains(&most), "answers that wait for a commit are not on the account: {most}");
    cluster.disconnect(&FLOWS, &[GATE]);
    while FLOWS.map(|node| cluster.sync_one(node)).contains(&true) {
        cluster.drain();
    }
    let held: usize = cluster.lost.iter().map(|packet| packet.2.len()).sum();
    assert!((1..BUDGET).contains(&held), "{held} bytes of answers waited for a commit");
    cluster.cut_links.clear();
    cluster.hung_logs.clear();
    assert!(repeats.into_iter().all(|id| cluster.answer(id).starts_with("sealed")));
}

#[test]
fn a_checkpoint_of_a_large_key_keeps_no_other_key_from_being_written() {
    let mut cluster =
        Cluster::tuned(|tuning| *tuning = Tuning { cache_bytes: 6 << 20, bucket_bits: 4, ..Tuning::default() });
    let large = ["k", "l", "m", "n"];
    large.iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} {}", "x".repeat(5 << 20))), "Done"));
    cluster.hung_stores.extend(SETS);
    for item in ["a", "b"] {
        large.iter().for_each(|key| _ = cluster.ask(&format!("add {key} {item}")));
        assert_eq!(cluster.ask(&format!("add small {item}")), "Done");
    }
    assert!(SETS.iter().all(|&node| cluster.figure(node, "cache_bytes") < 16 << 20));
}

/// A store that merges its tables holds an entry of each, and one that seeks a key reads the entries beside it.
#[test]
fn a_large_key_is_stored_in_parts_which_go_when_it_shrinks() {
    let mut cluster = Cluster::tuned(|tuning| tuning.chunk_bytes = 1000);
    let checkpoint = |cluster: &mut Cluster, round| {
        (0..40).for_each(|n| assert_eq!(cluster.ask(&format!("add other{round}-{n} {}", "y".repeat(100))), "Done"));
        SETS.into_iter().for_each(|node| cluster.start(node));
        cluster.quiesce();
        let sizes = cluster.data(SETS[0]).value_sizes();
        (sizes.iter().copied().max().unwrap(), sizes.iter().sum::<usize>())
    };
    let long = "a".repeat(100_000);
    assert_eq!(cluster.ask(&format!("raise k p{long}")), "Done");
    let (largest, total) = checkpoint(&mut cluster, 0);
    assert!(largest <= 4000 && total > 100_000, "the store has a value of {largest} bytes");
    assert_eq!(cluster.ask("read k"), format!("open p{long}"));
    assert_eq!(cluster.ask("raise k pb"), "Done");
    assert!(checkpoint(&mut cluster, 1).1 < 12_000, "parts of the old value are left");
    assert_eq!(cluster.ask("read k"), "open pb");
}

/// Every checkpoint has them, so a merge of eight tables would hold eight copies.
#[test]
fn the_digests_of_the_buckets_are_stored_in_parts() {
    let mut cluster = Cluster::tuned(|tuning| tuning.bucket_bits = Tuning::default().bucket_bits);
    (0..40).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} {}", "y".repeat(100))), "Done"));
    cluster.quiesce();
    let (sizes, digest) = (cluster.data(SETS[0]).value_sizes(), cluster.status(SETS[0]).digest);
    assert!(sizes.iter().sum::<usize>() > 2 << 20, "there has been no checkpoint");
    assert!(sizes.iter().all(|&size| size < 100_000), "the store has a value of {:?} bytes", sizes.iter().max());
    cluster.start(SETS[0]);
    assert_eq!(cluster.status(SETS[0]).digest, digest);
}
