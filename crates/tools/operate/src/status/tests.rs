//! The advice that a report gives, for answers that are made up.

use super::*;

pub const THREE_NODES: &str = r#"
    name = "test"
    version = 1
    trust_network = true
    machine = [
        { name = "m1", address = "127.0.0.1", zone = "z1" },
        { name = "m2", address = "127.0.0.2", zone = "z2" },
        { name = "m3", address = "127.0.0.3", zone = "z3" },
    ]
    node = [
        { name = "store-1", role = "store", machine = "m1", peer_port = 1, admin_port = 2 },
        { name = "store-2", role = "store", machine = "m2", peer_port = 1, admin_port = 2 },
        { name = "store-3", role = "store", machine = "m3", peer_port = 1, admin_port = 2 },
    ]"#;

fn report(answers: [Answer; 3]) -> Report {
    Report::new(&Cluster::parse(THREE_NODES).unwrap(), &answers, None, None)
}

fn well() -> Status {
    Status { ready: true, shard: vec![0, 1, 2], ..Status::default() }
}

#[test]
fn a_clock_that_is_far_from_the_others_is_named() {
    const NOW: u64 = 1_800_000_000;
    let at = |seconds| Ok(Status { gauges: vec![("clock_seconds".into(), seconds)], ..well() });
    assert!(report([at(NOW), at(NOW + 30), at(NOW - 30)]).wrong_clocks.is_empty());
    let text = report([at(NOW + 30 * 3600), at(NOW), at(NOW - 600)]).to_string();
    assert!(
        text.contains("m1 is 30.0 h ahead") && text.contains("m3 is 10 min behind") && !text.contains("m2"),
        "{text}"
    );
}

#[test]
fn open_keys_are_reported_late_once_most_disks_are_too_new_to_let_them_go() {
    let new_disk = |hours: u64| Ok(Status { expiry_waits: vec![("carts".into(), hours * 3600)], ..well() });
    assert!(report([new_disk(700), Ok(well()), Ok(well())]).shards[0].late_expiry.is_empty());
    let late = report([new_disk(700), new_disk(300), new_disk(20)]);
    assert!(
        late.healthy && late.to_string().contains("`carts` at store-1, store-2, store-3, for 300 h more"),
        "{late}"
    );
}

#[test]
fn nodes_of_another_release_are_named_and_are_not_taken_for_down() {
    let answer = |json: serde_json::Value| crate::admin::read_status(json.to_string().as_bytes());
    let of = |release| answer(serde_json::to_value(Status { release, ..well() }).unwrap());
    let of_the_first = answer(serde_json::json!({ "ready": true }));
    let later = of(Release { version: "9.0.0".into(), disk_format: 98, wire_format: 99 });
    let mixed = report([of(Release::this()), of_the_first, later]);
    let text = mixed.to_string();
    assert!(!mixed.ready && mixed.problems[0].name == "other_release" && !text.contains("Down"), "{text}");
    assert!(text.starts_with("test cannot be judged: 2 of 3 nodes answer as another release"), "{text}");
    assert!(
        text.contains("store-2: it runs another release of Becalm, 0.1.0 (disk format 18, wire format 18)")
            && text.contains("9.0.0"),
        "{text}"
    );
    let patched = of(Release { version: "9.0.0".into(), ..Release::this() });
    assert!(report([Ok(well()), Ok(well()), patched]).healthy);
}

#[test]
fn a_node_that_answers_tls_in_the_clear_is_said_to_run_the_first_release() {
    use std::io::{Read, Write};

    let (folder, listener) = (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut cluster = Cluster::parse(THREE_NODES).unwrap();
    (cluster.tls, cluster.secrets) = (Some(folder.path().into()), Some(folder.path().join("secrets")));
    cluster.nodes.truncate(1);
    cluster.nodes[0].admin_port = listener.local_addr().unwrap().port();
    cluster.write_certificates(folder.path()).unwrap();
    becalm_cluster::Secrets::create(&cluster.secrets_file()).unwrap();
    let node = std::thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        stream.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").unwrap();
        _ = stream.read_to_end(&mut Vec::new());
    });
    let answers = crate::admin::Admin::new(&cluster, std::time::Duration::from_secs(60)).unwrap().ask_all();
    node.join().unwrap();
    let text = Report::new(&cluster, &answers, None, None).to_string();
    assert!(
        text.contains("store-1: it answers without TLS, so it runs Becalm 0.1.0") && !text.contains("Down"),
        "{text}"
    );
}

#[test]
fn mounting_is_advised_before_any_command() {
    let advice = |answers| {
        let text = report(answers).to_string();
        let places = ["mount", "becalm init", "becalm force-recover"].map(|words| text.find(words));
        assert!(places[0].is_some() && places[0] == places.into_iter().flatten().min(), "{text}");
        (places[1].is_some(), places[2].is_some())
    };
    let blank = || Ok(Status { ready: false, data_missing: true, blank: true, ..well() });
    let founder = blank().map(|it| Status { needs_founding: true, ..it });
    assert_eq!(advice([Err("down".into()), Err("down".into()), Ok(well())]), (false, false));
    assert_eq!(advice([blank(), Err("down".into()), Ok(well())]), (false, false));
    assert_eq!(advice([founder.clone(), blank(), blank()]), (true, false));
    let witness = blank().map(|it| Status { remembers: vec![2], ..it });
    assert_eq!(advice([founder, witness, blank()]), (false, true));
    assert_eq!(advice([blank(), blank(), Ok(Status { needs_founding: true, ..well() })]), (false, true));
}

#[test]
fn a_cluster_is_ready_for_a_restart_whatever_waits_for_an_operator() {
    let awaiting_version = report([Ok(Status { awaiting_version: vec![1], ..well() }), Ok(well()), Ok(well())]);
    assert!(awaiting_version.ready && !awaiting_version.healthy);
    for unsafe_to_stop in [
        Err("down".into()),
        Ok(Status { ready: false, ..well() }),
        Ok(Status { disk_failed: true, ..well() }),
        Ok(Status { lagging: vec![1], ..well() }),
        Ok(Status { groups: 1, leader: false, ..well() }),
    ] {
        assert!(!report([unsafe_to_stop, Ok(well()), Ok(well())]).ready);
    }
}

#[test]
fn a_follower_that_lacks_a_served_version_is_named_unless_its_role_never_leads() {
    let front =
        |groups, carries: &[u64]| Status { groups, carries: carries.into(), serves: Some(carries[0]), ..well() };
    let of = |groups| {
        let leader = Status { leads: (0..groups).collect(), ..front(groups, &[2, 1]) };
        report([Ok(leader), Ok(front(groups, &[1])), Ok(front(groups, &[2, 1]))])
    };
    let mixed = of(1);
    assert!(!mixed.healthy && !mixed.ready && mixed.problems[0].nodes == [("store-2".into(), 1)], "{mixed}");
    let mixed = mixed.despite_versions();
    assert!(mixed.ready && !mixed.healthy && of(0).healthy);
    assert!(!report([Err("down".into()), Ok(well()), Ok(well())]).despite_versions().ready);
}

#[test]
fn each_group_needs_a_leader() {
    let leading = |leads: &[u8]| Ok(Status { groups: 4, leads: leads.to_vec(), ..well() });
    let whole = report([leading(&[0, 3]), leading(&[1]), leading(&[2])]);
    let leaders = "store-1 (groups 0, 3), store-2 (group 1), store-3 (group 2)";
    assert!(whole.ready && whole.to_string().contains(leaders), "{whole}");
    let short = report([leading(&[0, 3]), leading(&[]), leading(&[2])]);
    let leaderless = "without a leader:\n  store-1, store-2, store-3 (group 1)";
    assert!(!short.ready && short.to_string().contains(leaderless), "{short}");
}

#[test]
fn a_cluster_is_not_ready_while_its_nodes_have_different_layouts_or_addresses() {
    for (odd, words) in [
        (Status { identity: 1, ..well() }, "another program, layout or seed than most:\n  store-2"),
        (Status { addresses: 1, ..well() }, "other addresses for the replicas than most:\n  store-2"),
    ] {
        let report = report([Ok(well()), Ok(odd), Ok(well())]);
        assert!(!report.ready && report.to_string().contains(words), "{report}");
    }
}

#[test]
fn a_cluster_is_not_ready_if_stopping_a_replica_would_leave_no_majority_with_room_to_write() {
    let report = report([Ok(well()), Ok(well()), Ok(Status { disk_low: true, ..well() })]);
    assert!(!report.ready && report.to_string().contains("Free some space"), "{report}");

    let five = |low: usize| {
        let status = |id| Ok(Status { disk_low: id < low, shard: (0..5).collect(), ..well() });
        let mut cluster = Cluster::parse(THREE_NODES).unwrap();
        cluster.nodes.extend_from_within(..2);
        Report::new(&cluster, &(0..5).map(status).collect::<Vec<_>>(), None, None).ready
    };
    assert_eq!([1, 2].map(five), [true, false]);
}

#[test]
fn a_cluster_is_not_ready_while_a_replica_with_a_backlog_refuses_writes() {
    let slow =
        |refuses_writes| report([Ok(well()), Ok(well()), Ok(Status { disk_slow: true, refuses_writes, ..well() })]);
    assert_eq!([false, true].map(|it| slow(it).ready), [true, false]);
}

#[test]
fn a_cluster_is_not_ready_while_a_node_of_its_file_misses_the_roll_call() {
    let after_roll_call = |unheard| {
        let answers = [Ok(well()), Ok(Status { unheard: vec![unheard], ..well() }), Ok(well())];
        report(answers.clone()).with_roll_call(&answers)
    };
    let cut = after_roll_call(2);
    assert!(!cut.ready && cut.to_string().contains("store-3 from store-2"), "{cut}");
    assert!(after_roll_call(3).ready);
}

#[test]
fn a_gateway_whose_bare_secret_or_address_has_changed_alone_keeps_the_cluster_from_being_ready() {
    let with = |key, address| {
        let bare_secrets = vec![becalm_node::Pairing { service: "bank".into(), key: [key; 8], address: [address; 8] }];
        Status { bare_secrets, groups: 0, ..well() }
    };
    let of = |changed| {
        let replica = || Ok(Status { runs_workflows: true, ..with(1, 1) });
        report([replica(), replica(), Ok(Status { serves: Some(1), ..changed })])
    };
    assert!(of(with(1, 1)).ready && of(with(2, 2)).ready);
    for mixed in [of(with(2, 1)), of(with(1, 2))] {
        assert!(mixed.problems[0].nodes == [("store-3".into(), 1)], "{mixed}");
        let mixed = mixed.despite_versions();
        assert!(!mixed.ready && mixed.despite_secrets().ready);
    }
}
