//! A disk that is missing, or nearly full, costs time and nothing else.

use becalm_node::{Input, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

fn with_a_sale() -> Cluster {
    let mut cluster = stocked(2);
    cluster.ask("add k a");
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    cluster.settle();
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
        assert!(nodes.iter().all(|&node| cluster.status(node).awaits_data == (unmounted > 1)));
        restart_all_with(&mut cluster, &nodes, volumes);
        cluster.settle();
        assert_eq!(["read k", "buy k 1", "count u"].map(|it| cluster.ask(it)), ["sealed a", "sealed a", "Units([1])"]);
        assert_eq!(cluster.calls.len(), 1);
    }
}

#[test]
fn the_wrong_volumes_do_no_more_harm_than_none() {
    let mut cluster = stocked(1);
    let old = UNITS.map(|node| cluster.data(node));
    cluster.ask("deliver u new");
    cluster.settle();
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
fn an_operator_gives_up_two_volumes_by_refounding_from_the_third() {
    let mut cluster = with_a_sale();
    restart_all_with(&mut cluster, &[SETS[0], SETS[1], UNITS[1], UNITS[2]], std::iter::repeat(Data::default()));
    for survivor in [SETS[2], UNITS[0]] {
        assert!(cluster.status(survivor).last_member);
        cluster.input(survivor, Input::Refound);
    }
    cluster.settle();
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
    assert_eq!([cluster.ask("add j a"), cluster.ask("deliver u x")], ["Done", "Done"]);
    set_low(&mut cluster, &[SETS, FLOWS, UNITS], 2, true);
    assert!(cluster.status(SETS[2]).disk_low);
    let refused = ["add j b", "deliver u y", "buy j 1"];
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
    cluster.cut(&[GATE, lost, unmounted], &[behind]);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.cut_links.clear();
    let volume = cluster.data(unmounted);
    cluster.restart_with(lost, Data::default());
    cluster.run_until(|cluster| !cluster.status(lost).awaits_data);

    restart_all_with(&mut cluster, &[unmounted], [Data::default()]);
    assert!(cluster.status(unmounted).awaits_data);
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
    assert_eq!([cluster.ask("count u"), cluster.ask("deliver u a")], ["Units([1])", "503"]);
}
