//! A replica that missed the facts which filled a key still has room in it. That must not let more facts in. The limit is 3 here.

use becalm_node::{MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, GATE, SETS};
use crate::troubled_disks::with_slow_syncs;

/// `k` fills while this replica is down. It is then started, and its repair is held up.
fn with_a_replica_back(away: NodeId, coordinators: bool) -> Cluster {
    with_a_replica_that_missed(["add k a,b,c", "add k d"], away, coordinators)
}

fn with_a_replica_that_missed([add, refused]: [&str; 2], away: NodeId, coordinators: bool) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.coordinators = coordinators;
    cluster.start(GATE);
    cluster.quiesce();
    cluster.kill(away);
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.ask(add), "Done");
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.ask(refused), "Full");
    cluster.start(away);
    cluster.run_until(|cluster| cluster.status(away).ready);
    cluster.disconnect(&[away], &Vec::from_iter(SETS.into_iter().filter(|&node| node != away)));
    cluster
}

fn assert_the_key_stays_full(cluster: &mut Cluster, request: impl Fn(usize) -> String) {
    for n in 0..200 {
        assert_eq!(cluster.ask(&request(n)), "Full", "a full key takes no new fact");
        cluster.wait(10 * MILLISECOND);
    }
}

#[test]
fn a_replica_that_has_been_restarted_admits_no_add_to_a_key_that_filled_meanwhile() {
    for (away, coordinators) in SETS.into_iter().flat_map(|away| [(away, false), (away, true)]) {
        let mut cluster = with_a_replica_back(away, coordinators);
        assert_the_key_stays_full(&mut cluster, |n| format!("add k x{n}"));
        assert_eq!(cluster.ask("read k"), "open abc");
    }
}

/// `k` fills while this replica is cut off from all other nodes. It then stays cut off from its peers.
fn with_a_replica_apart(apart: NodeId) -> Cluster {
    with_a_replica_apart_from("add k a,b,c", apart)
}

fn with_a_replica_apart_from(add: &str, apart: NodeId) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(apart);
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.ask(add), "Done");
    let peers = Vec::from_iter(SETS.into_iter().filter(|&node| node != apart));
    cluster.disconnect(&[apart], &peers);
    cluster.disconnect(&peers, &[apart]);
    cluster.cut_off.clear();
    cluster
}

#[test]
fn nor_does_one_that_cannot_hear_its_peers_admit_an_add_or_a_workflows_merge() {
    for (apart, request) in SETS.into_iter().flat_map(|it| ["add k x", "pay k ", "tip k "].map(|request| (it, request)))
    {
        assert_the_key_stays_full(&mut with_a_replica_apart(apart), |n| format!("{request}{n}"));
    }
}

#[test]
fn nor_does_either_admit_several_facts_to_a_key_that_is_nearly_full() {
    for (away, is_restarted, coordinators) in
        SETS.into_iter().flat_map(|it| [(it, false, false), (it, true, false), (it, true, true)])
    {
        let mut cluster = match is_restarted {
            true => with_a_replica_that_missed(["add k a,b", "add k d,e"], away, coordinators),
            false => with_a_replica_apart_from("add k a,b", away),
        };
        assert_the_key_stays_full(&mut cluster, |n| format!("add k x{n},y{n}"));
        assert_eq!(["add k a,c", "read k"].map(|it| cluster.ask(it)), ["Done", "open abc"]);
    }
}

#[cfg(feature = "sim")]
#[test]
fn both_would_admit_an_add_if_it_did_not_check_for_room() {
    use becalm_node::sim_hooks::{Bug, plant};

    plant(Some(Bug::NoCheckForRoom));
    let admits = |mut cluster: Cluster| {
        (0..200).any(|n| {
            let is_admitted = cluster.ask(&format!("add k x{n}")) == "Done";
            cluster.wait(10 * MILLISECOND);
            is_admitted
        })
    };
    let restarted = SETS.map(|away| admits(with_a_replica_back(away, false)));
    assert_eq!([restarted, SETS.map(with_a_replica_apart).map(admits)], [[true; 3]; 2]);
    plant(None);
}

#[test]
fn nor_does_it_admit_an_add_that_was_under_way_when_it_came_back() {
    for away in SETS {
        let mut cluster = Cluster::new();
        cluster.coordinators = true;
        cluster.start(GATE);
        cluster.quiesce();
        cluster.kill(away);
        cluster.wait(2 * SECOND);
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        for n in 0..400 {
            if n == 200 {
                cluster.start(away);
            }
            cluster.send(&format!("add k x{n}"));
            cluster.wait(10 * MILLISECOND);
        }
        cluster.wait(2 * SECOND);
        assert_eq!(cluster.ask("read k"), "open abc", "a full key takes no new fact");
    }
}

/// Its peers hear from it all along, but gateways leave it out whenever its answers are late.
#[test]
fn nor_does_a_replica_whose_disk_is_steadily_slow() {
    for slow in SETS {
        let mut cluster = Cluster::new();
        cluster.hung_logs.insert(slow, Default::default());
        let (syncs_take, mut adds) = (600 * MILLISECOND, Vec::new());
        with_slow_syncs(&mut cluster, &[slow], (syncs_take, 5 * SECOND), |cluster| {
            cluster.send(&format!("add j{} a", cluster.now));
        });
        cluster.disconnect(&[GATE], &[slow]);
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        cluster.cut_links.clear();
        with_slow_syncs(&mut cluster, &[slow], (syncs_take, 3 * SECOND), |cluster| {
            adds.push(cluster.send(&format!("add k x{}", cluster.now)));
        });
        cluster.wait(2 * SECOND);
        for add in adds {
            assert_eq!(cluster.answer_so_far(add).as_deref(), Some("Full"), "a full key takes no new fact");
        }
    }
}

#[test]
fn other_adds_go_on_beside_it_although_a_peer_dies() {
    let [apart, dead, _] = SETS;
    let mut cluster = with_a_replica_apart(apart);
    assert_eq!(cluster.ask("add j a"), "Done");
    cluster.kill(dead);
    let began = cluster.now;
    assert_eq!(["add j b", "add k a", "add k d"].map(|it| cluster.ask(it)), ["Done", "Done", "Full"]);
    assert!(cluster.now - began < SECOND / 2);
}

#[test]
fn nor_does_a_replica_whose_absence_nobody_has_noticed() {
    let mut cluster = Cluster::new();
    cluster.wait(SECOND);
    cluster.cut_off.insert(SETS[0]);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.cut_off.clear();
    assert_the_key_stays_full(&mut cluster, |n| format!("add k x{n}"));
}
