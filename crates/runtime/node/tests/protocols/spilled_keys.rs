//! Keys that stay frozen in such numbers that their replicas list them in the store.

use becalm_node::SECOND;

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::rewrites::{frozen_keys, optimised};

const KEYS: u64 = 50;

fn in_memory(cluster: &Cluster) -> [u64; 3] {
    SETS.map(|node| cluster.figure(node, "frozen_keys") - cluster.figure(node, "frozen_keys_spilled"))
}

/// Workflows hold `k0`, `k1` and so on, at a call that fails. Their clients have gone.
fn during_an_outage() -> Cluster {
    let mut cluster = optimised(|tuning| tuning.overdue_keys = 5);
    cluster.stuck = Some("k");
    for n in 0..KEYS {
        assert_eq!([format!("add k{n} a"), format!("increment u x{n}")].map(|it| cluster.ask(&it)), ["Done"; 2]);
        cluster.send(&format!("buy k{n} 1"));
    }
    cluster.wait(3 * SECOND);
    cluster.start(GATE);
    cluster
}

fn all_answers(cluster: &mut Cluster, command: &str, word: &str) -> Vec<String> {
    let mut answers = Vec::from_iter((0..KEYS).map(|n| cluster.send(&format!("{command} k{n} {word}"))))
        .into_iter()
        .map(|id| cluster.answer(id))
        .collect::<Vec<_>>();
    answers.dedup();
    answers
}

#[test]
fn only_a_few_of_the_keys_that_stay_frozen_are_in_memory_and_all_can_be_read() {
    let mut cluster = during_an_outage();
    assert_eq!((frozen_keys(&cluster), in_memory(&cluster)), ([KEYS; 3], [5; 3]));
    assert_eq!(all_answers(&mut cluster, "read", ""), ["open a"]);
    assert_eq!(all_answers(&mut cluster, "add", "b"), ["504"]);

    cluster.stuck = None;
    cluster.quiesce();
    assert_eq!(frozen_keys(&cluster), [0; 3]);
    assert_eq!(all_answers(&mut cluster, "add", "b"), ["Done"]);
}

#[test]
fn spilled_keys_are_mute_after_a_restart_with_or_without_a_checkpoint() {
    for other_writes in [0, 100] {
        let mut cluster = during_an_outage();
        (0..other_writes).for_each(|n| assert_eq!(cluster.ask(&format!("add j{n} a")), "Done"));
        SETS.into_iter().for_each(|node| cluster.start(node));
        for _ in 0..2 {
            assert_eq!(all_answers(&mut cluster, "read", ""), ["503"]);
            cluster.wait(3 * SECOND);
        }
        assert_eq!((frozen_keys(&cluster), in_memory(&cluster)), ([KEYS; 3], [5; 3]));
        cluster.stuck = None;
        cluster.quiesce();
        assert_eq!(frozen_keys(&cluster), [0; 3]);
    }
}

#[test]
fn spilled_orphans_are_thawed_though_nobody_touches_them() {
    let mut cluster = optimised(|tuning| tuning.overdue_keys = 0);
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&[leader], &FLOWS);
    (0..KEYS).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
    cluster.run_until(|cluster| frozen_keys(cluster) == [KEYS; 3]);
    cluster.kill(leader);
    cluster.start(GATE);
    cluster.disconnect(&SETS, &FLOWS);
    cluster.wait(3 * SECOND);
    assert_eq!((frozen_keys(&cluster), in_memory(&cluster)), ([KEYS; 3], [0; 3]));
    cluster.cut_links.retain(|(from, _)| !SETS.contains(from));
    cluster.wait(9 * SECOND);
    assert_eq!(frozen_keys(&cluster), [0; 3]);
}

#[test]
fn frozen_keys_can_be_read_after_a_split_and_a_merge_but_not_once_the_heirs_have_restarted() {
    let mut cluster = during_an_outage();
    for heirs in [3, 2] {
        cluster.recut_into(0, heirs, 1);
        assert_eq!(all_answers(&mut cluster, "read", ""), ["open a"]);
    }
    cluster.nodes_of(0).into_iter().for_each(|node| cluster.start(node));
    assert_eq!(all_answers(&mut cluster, "read", ""), ["503"]);
}

#[test]
fn frozen_keys_that_are_mute_at_one_source_of_a_merge_stay_so() {
    let mut cluster = during_an_outage();
    cluster.recut_into(0, 2, 1);
    cluster.nodes_of(0)[..3].iter().for_each(|&node| cluster.start(node));
    let answers = all_answers(&mut cluster, "read", "");
    assert!(answers.contains(&"503".into()) && answers.contains(&"open a".into()));
    cluster.recut_into(0, 1, 1);
    assert_eq!(all_answers(&mut cluster, "read", ""), answers);
}
