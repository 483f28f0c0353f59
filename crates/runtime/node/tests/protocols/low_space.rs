//! Writes that reach a nearly full disk although no gateway has refused them.

use becalm_node::{Input, NodeId, SECOND};

use crate::cluster::{Cluster, SETS, UNITS};
use crate::stocked;

fn set_low(cluster: &mut Cluster, nodes: &[NodeId], low: bool) {
    nodes.iter().for_each(|&node| cluster.input(node, Input::DiskSpace { low }));
    cluster.wait(2 * SECOND);
}

#[test]
fn a_replica_that_alone_is_nearly_full_takes_no_new_facts_but_serves_reads_and_catches_up_later() {
    let (mut cluster, [low, lost, _]) = (Cluster::new(), SETS);
    set_low(&mut cluster, &[low], true);
    let before = cluster.status(low).digest;
    for n in 0..20 {
        assert_eq!([format!("add k{n} a"), format!("read k{n}")].map(|it| cluster.ask(&it)), ["Done", "open a"]);
    }
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.status(low).digest, before, "it has taken new facts");

    cluster.kill(lost);
    (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("read k{n}")), "open a"));
    cluster.start(lost);
    set_low(&mut cluster, &[low], false);
    cluster.quiesce();
    assert_eq!(cluster.status(low).digest, cluster.status(lost).digest);
}

#[test]
fn a_workflows_write_to_a_nearly_full_shard_waits_until_there_is_space() {
    for (shard, request, answer) in
        [(SETS, "pay k 1", "Done"), (UNITS, "buy k 1", "sealed "), (UNITS, "say k 1", "Folded")]
    {
        let mut cluster = stocked(1);
        cluster.quiesce();
        set_low(&mut cluster, &shard, true);
        let stored = |cluster: &Cluster| shard.map(|node| cluster.status(node)).map(|it| (it.digest, it.log_ends));
        let (before, id) = (stored(&cluster), cluster.send(request));
        cluster.wait(SECOND);
        assert_eq!((stored(&cluster), cluster.answer_so_far(id)), (before, None), "{request}");
        assert_eq!(["read other", "count u"].map(|it| cluster.ask(it)), ["open ", "Units([1])"]);

        shard.into_iter().for_each(|node| cluster.input(node, Input::DiskSpace { low: false }));
        let answered = cluster.answer(id);
        assert!(answered.starts_with(answer), "{request}: {answered}");
    }
}
