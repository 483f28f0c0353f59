//! Storage nodes that serve HTTP themselves.

use becalm_node::{Input, NodeId, SECOND};

use crate::cluster::{Cluster, Data, GATE, SETS};

fn ask(cluster: &mut Cluster, front: NodeId, target: &str) -> String {
    let request = cluster.send_to(front, target);
    cluster.answer(request)
}

#[test]
fn any_front_takes_any_request() {
    let mut cluster = Cluster::with_groups(2);
    cluster.kill(GATE);
    for front in 0..GATE {
        let targets = [format!("increment u {front}"), format!("add k{front} a"), format!("buy k{front} 1")];
        assert_eq!(targets.map(|target| ask(&mut cluster, front, &target)), ["Done", "Done", "sealed a"]);
    }
}

#[test]
fn a_replica_that_is_a_front_asks_one_peer_for_a_read() {
    let mut cluster = Cluster::with_groups(1);
    cluster.ask("add k a");
    cluster.quiesce();
    cluster.history.clear();
    assert_eq!(ask(&mut cluster, SETS[0], "read k"), "open a");
    assert_eq!(cluster.history.len(), 2);
}

#[test]
fn a_front_does_not_count_its_own_copy_until_that_is_synced() {
    let mut cluster = Cluster::with_groups(1);
    cluster.cut_off.insert(SETS[2]);
    cluster.hung_logs.insert(SETS[0], Default::default());
    assert_eq!(ask(&mut cluster, SETS[0], "add k a"), "504");
}

#[test]
fn a_front_that_waits_for_its_data_refuses() {
    let mut cluster = Cluster::with_groups(1);
    cluster.kill(SETS[1]);
    cluster.restart_with(SETS[0], Data::default());
    cluster.wait(SECOND);
    assert_eq!(ask(&mut cluster, SETS[0], "increment u 1"), "503");
    assert_eq!(cluster.ask("count u"), "Units([0])");
}

#[test]
fn a_front_that_is_out_of_service_still_says_that_a_request_is_invalid() {
    let mut cluster = Cluster::with_groups(1);
    cluster.input(SETS[0], Input::DiskFailed);
    assert_eq!(ask(&mut cluster, SETS[0], "invalid k"), "400");
}

#[test]
fn a_front_whose_disk_fails_answers_what_is_in_flight_and_refuses_the_rest() {
    let mut cluster = Cluster::with_groups(1);
    let in_flight = cluster.send_to(SETS[0], "add k a");
    cluster.input(SETS[0], Input::DiskFailed);
    assert_eq!([cluster.answer(in_flight), ask(&mut cluster, SETS[0], "add k b")], ["504", "503"]);
}
