//! A disk that is missing, or nearly full, costs time and nothing else.

use becalm_node::{Anchor, Input, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

fn with_a_sale() -> Cluster {
    let mut cluster = stocked(2);
    cluster.ask("add k a");
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    cluster.quiesce();
    cluster
}

fn restart_all_with(cluster: &mut Cluster, nodes: &[NodeId], volumes: impl IntoIterator<Item = Data>) {
    nodes.iter().for_each(|&node| cluster.kill(node));
    cluster.now += SECOND;
    nodes.iter().zip(volumes).for_each(|(&node, data)| cluster.restart_with(node, data));
    cluster.wait(5 * SECOND);
}

#[test]
fn a_shard_goes_on_once_its_volumes_are_mounted() {
    for unmounted in 1..=3 {
        let mut cluster = with_a_sale();
        let nodes = [SETS, FLOWS, UNITS].map(|shard| shard[..unmounted].to_vec()).concat();
        let volumes: Vec<_> = nodes.iter().map(|&node| cluster.data(node)).collect();
        restart_all_with(&mut cluster, &nodes, std::iter::repeat(Data::default()));
        assert!(nodes.iter().all(|&node| cluster.status(node).data_missing == (unmounted > 1)));
        restart_all_with(&mut cluster, &nodes, volumes);
        cluster.quiesce();
        assert_eq!(["read k", "buy k 1", "count u"].map(|it| cluster.ask(it)), ["sealed a", "sealed a", "Units([1])"]);
        assert_eq!(cluster.calls.len(), 1);
    }
}

#[test]
fn the_wrong_volumes_do_no_more_harm_than_none() {
    let mut cluster = stocked(1);
    let old = UNITS.map(|node| cluster.data(node));
    cluster.ask("increment u new");
    cluster.quiesce();
    let new = UNITS.map(|node| cluster.data(node));
    restart_all_with(&mut cluster, &UNITS, old);
    assert_eq!(cluster.ask("count u"), "503");
    restart_all_with(&mut cluster, &UNITS, new);
    assert_eq!(cluster.ask("count u"), "Units([2])");
}

#[test]
fn a_replica_that_missed_a_write_is_not_believed_while_the_others_lack_their_volumes() {
    let mut cluster = Cluster::new();
    cluster.kill(SETS[2]);
    assert_eq!(cluster.ask("add k a"), "Done");
    let volumes = SETS.map(|node| cluster.data(node));
    restart_all_with(&mut cluster, &SETS, [Data::default(), Data::default(), volumes[2].clone()]);
    assert_eq!(cluster.ask("read k"), "503");
    restart_all_with(&mut cluster, &SETS, volumes);
    assert_eq!(cluster.ask("read k"), "open a");
}

#[test]
fn an_operator_gives_up_two_volumes_by_forcing_recovery_from_the_third() {
    let mut cluster = with_a_sale();
    restart_all_with(&mut cluster, &[SETS[0], SETS[1], UNITS[1], UNITS[2]], std::iter::repeat(Data::default()));
    for survivor in [SETS[2], UNITS[0]] {
        cluster.found(survivor);
    }
    cluster.quiesce();
    [SETS[2], UNITS[0]].into_iter().for_each(|node| cluster.kill(node));
    cluster.wait(3 * SECOND);
    assert_eq!([cluster.ask("read k"), cluster.ask("count u")], ["sealed a", "Units([1])"]);
}

#[test]
fn a_shard_that_is_nearly_full_refuses_new_writes_and_goes_on_with_the_rest() {
    let mut cluster = stocked(2);
    cluster.stuck = Some("k");
    let begun = cluster.send("buy k 1");
    let set_low = |cluster: &mut Cluster, shards: &[[NodeId; 3]], replicas: usize, low: bool| {
        shards
            .iter()
            .flat_map(|it| &it[3 - replicas..])
            .for_each(|&node| cluster.input(node, Input::DiskSpace { low }));
        cluster.wait(2 * SECOND);
    };
    set_low(&mut cluster, &[SETS, FLOWS, UNITS], 1, true);
    assert_eq!([cluster.ask("add j a"), cluster.ask("increment u x")], ["Done", "Done"]);
    set_low(&mut cluster, &[SETS, FLOWS, UNITS], 2, true);
    assert!(cluster.status(SETS[2]).disk_low);
    let refused = ["add j b", "increment u y", "buy j 1"];
    assert_eq!(refused.map(|it| cluster.ask(it)), ["503"; 3]);
    cluster.stuck = None;
    assert_eq!(
        [cluster.answer(begun), cluster.ask("read j"), cluster.ask("count u")],
        ["sealed ", "open a", "Units([2])"]
    );
    set_low(&mut cluster, &[SETS, FLOWS, UNITS], 2, false);
    assert_eq!(refused.map(|it| cluster.ask(it)), ["Done", "Done", "sealed ab"]);
}

#[test]
fn a_peer_that_is_still_catching_up_does_not_count_as_one_that_has_its_data() {
    let mut cluster = Cluster::new();
    let [lost, unmounted, behind] = SETS;
    cluster.disconnect(&[GATE, lost, unmounted], &[behind]);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.cut_links.clear();
    let volume = cluster.data(unmounted);
    cluster.restart_with(lost, Data::default());
    cluster.run_until(|cluster| !cluster.status(lost).data_missing);

    restart_all_with(&mut cluster, &[unmounted], [Data::default()]);
    assert!(cluster.status(unmounted).data_missing);
    assert_eq!(cluster.ask("read k"), "503");
    restart_all_with(&mut cluster, &[unmounted], [volume]);
    assert_eq!(cluster.ask("read k"), "open a");
}

#[test]
fn a_leader_with_room_refuses_for_its_followers_that_have_none() {
    let mut cluster = stocked(1);
    let [_, followers @ ..] = UNITS;
    followers.into_iter().for_each(|node| cluster.input(node, Input::DiskSpace { low: true }));
    cluster.wait(SECOND);
    assert_eq!([cluster.ask("count u"), cluster.ask("increment u a")], ["Units([1])", "503"]);
}

#[test]
fn nor_does_a_new_machine_count_as_one_that_has_its_data() {
    let mut cluster = Cluster::new();
    let [lost, unmounted, behind] = SETS;
    cluster.disconnect(&[GATE, lost, unmounted], &[behind]);
    assert_eq!(cluster.ask("add k a"), "Done");
    let volume = cluster.data(unmounted);
    cluster.anchors.remove(&lost);
    [lost, unmounted].into_iter().for_each(|node| cluster.kill(node));
    cluster.cut_links.clear();
    restart_all_with(&mut cluster, &[lost, unmounted], std::iter::repeat(Data::default()));
    assert_eq!(cluster.ask("read k"), "503");
    restart_all_with(&mut cluster, &[unmounted], [volume]);
    assert_eq!(cluster.ask("read k"), "open a");
}

/// The parts of a replica's storage that are out of its sight.
#[derive(Default)]
struct Hidden {
    data: Option<Data>,
    anchor: Option<Option<Anchor>>,
}

/// Restarts the replicas, together or in turn, each with its hidden parts in place of those that it had.
fn swap_volumes(cluster: &mut Cluster, shard: [NodeId; 3], hidden: &mut [Hidden; 3], in_turn: bool) {
    if !in_turn {
        shard.into_iter().for_each(|node| cluster.kill(node));
    }
    for (node, hidden) in shard.into_iter().zip(hidden) {
        cluster.kill(node);
        if let Some(data) = &mut hidden.data {
            let shown = std::mem::replace(data, cluster.data(node));
            cluster.put_data(node, shown);
        }
        if let Some(anchor) = &mut hidden.anchor {
            let shown = std::mem::replace(anchor, cluster.anchors.remove(&node));
            cluster.anchors.extend(shown.map(|anchor| (node, anchor)));
        }
        cluster.start(node);
        cluster.wait(if in_turn { 3 * SECOND } else { 0 });
    }
    cluster.wait(3 * SECOND);
}

/// Each replica lacks nothing, its data, its anchor or both, and blanks are made in their place. Business goes on if it
/// can. Then the volumes are mounted. The shard may wait, but only if a majority had gone on without their volumes, and
/// then it works as soon as it is given back what those had.
#[test]
fn no_combination_of_missing_and_returning_volumes_loses_an_acknowledged_write() {
    let shards = [
        (SETS, "add k", "read k", ["open a", "open ab"]),
        (UNITS, "increment u", "count u", ["Units([1])", "Units([2])"]),
    ];
    for ((shard, write, read, values), case) in shards.into_iter().flat_map(|it| (0..256).map(move |case| (it, case))) {
        let lacks = |bit: usize| case >> bit & 1 == 1;
        let mut hidden = [0, 2, 4]
            .map(|bit| Hidden { data: lacks(bit).then(Data::default), anchor: lacks(bit + 1).then_some(None) });
        let affected = hidden.iter().filter(|it| it.data.is_some() || it.anchor.is_some()).count();
        let (lost_in_turn, back_in_turn) = (lacks(6), lacks(7));
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask(&format!("{write} a")), "Done");

        swap_volumes(&mut cluster, shard, &mut hidden, lost_in_turn);
        let goes_on = lost_in_turn || affected < 2;
        assert_eq!(cluster.ask(&format!("{write} b")), if goes_on { "Done" } else { "503" }, "case {case:08b}");

        swap_volumes(&mut cluster, shard, &mut hidden, back_in_turn);
        if lost_in_turn && !back_in_turn && affected >= 2 {
            assert_eq!([cluster.ask(read), cluster.ask(read)], ["503"; 2], "case {case:08b}");
            assert!(shard.iter().any(|&node| cluster.status(node).data_missing), "case {case:08b}");
            swap_volumes(&mut cluster, shard, &mut hidden, false);
        }
        assert_eq!(cluster.ask(read), values[usize::from(goes_on)], "case {case:08b}");
    }
}
