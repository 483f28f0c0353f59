//! Small cluster files, and what is made of them.

use std::collections::HashSet;

use becalm_node::{Reader, Role, Schema, Setting};

use crate::*;

/// One node of the role `store` for each (machine, zone).
fn cluster(places: &[(&str, &str)]) -> Cluster {
    let mut cluster = Cluster { name: "test".into(), version: 1, ..Cluster::default() };
    for (&(machine, zone), n) in places.iter().zip(1..) {
        if !cluster.machines.iter().any(|known| known.name == machine) {
            cluster.machines.push(Machine {
                name: machine.into(),
                address: "127.0.0.1".into(),
                zone: zone.into(),
                cores: None,
            });
        }
        let (name, role, machine) = (format!("store-{n}"), "store".into(), machine.into());
        cluster.nodes.push(Node {
            name,
            role,
            machine,
            peer_port: 7000 + n,
            admin_port: 8000 + n,
            http: None,
            ..Default::default()
        });
    }
    cluster
}

fn three() -> Cluster {
    cluster(&[("m1", "a"), ("m2", "b"), ("m3", "c")])
}

#[test]
fn a_file_survives_the_round_trip() {
    let mut cluster = three();
    cluster.memory = Some("1536M".parse().unwrap());
    cluster.settings.insert("plain".into(), SettingValue::Text("x".into()));
    cluster.settings.insert("secret".into(), SettingValue::Env { env: "KEY".into() });
    assert!(cluster.to_toml().contains(r#"memory = "1536MiB""#));
    assert_eq!(Cluster::parse(&cluster.to_toml()).unwrap(), cluster);
}

#[test]
fn replicas_are_in_different_zones() {
    let cluster = cluster(&[("m1", "a"), ("m1", "a"), ("m2", "b"), ("m3", "c"), ("m4", "d"), ("m5", "b")]);
    let layout = cluster.layout(&[("Store", 3)]).unwrap();
    assert_eq!(layout.tiers[0].len(), 2);
    for shard in &layout.tiers[0] {
        let zones: HashSet<_> = shard.iter().map(|&id| &cluster.machine_of(&cluster.nodes[id as usize]).zone).collect();
        assert_eq!(zones.len(), 3);
    }
}

#[test]
fn impossible_layouts_are_refused() {
    let crowded = cluster(&[("m1", "a"), ("m2", "a"), ("m1", "a")]);
    assert!(matches!(crowded.layout(&[("Store", 3)]), Err(Error::SharedMachine { .. })));
    assert!(matches!(three().layout(&[("Store", 5)]), Err(Error::NodeCount { .. })));
    assert!(matches!(three().layout(&[("Other", 3)]), Err(Error::UnknownRole { .. })));
}

#[test]
fn mistakes_are_refused() {
    let check = |edit: fn(&mut Cluster), expected: &str| {
        let mut cluster = three();
        edit(&mut cluster);
        let message = cluster.validate().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    };
    check(|c| c.nodes[1].name = "STORE-1".into(), "two nodes");
    check(|c| c.nodes[1].name = "../x".into(), "not a valid name");
    check(|c| c.nodes[1].machine = "m9".into(), "does not list");
    check(|c| c.nodes[1].admin_port = 7001, "both listen on 127.0.0.1:7001");
    check(|c| c.nodes[1].role = GATEWAY.into(), "needs an `http` address");
    check(|c| (c.nodes[1].role, c.nodes[1].http) = (HUB.into(), "0.0.0.0:80".parse().ok()), "hub `store-2` has");
    check(|c| c.machines[0].address = "10.0.0.1:7000".into(), "has a port");
    check(|c| c.nodes[1].http = "0.0.0.0:7001".parse().ok(), "both listen on 127.0.0.1:7001");
    check(|c| c.groups = Some(0), "from 1 to 8 Raft groups");
    check(|c| c.groups = Some(9), "from 1 to 8 Raft groups");
    check(|c| c.machines[0].address = "10.0.0.1".into(), "mutual TLS");
}

const LIMIT: Setting = Setting {
    name: "limit",
    check: |value| value.parse::<u8>().map(drop).map_err(|_| "must be small".into()),
    default: Some("3"),
    reader: Reader::Gateway,
};
const KEY: Setting = Setting { name: "key", check: |_| Ok(()), default: None, reader: Reader::Call };
const OLD: Schema = Schema {
    name: "",
    fingerprint: &[],
    edition: becalm_node::Edition::NONE,
    version: 1,
    settings: &[LIMIT, KEY],
    services: &[],
    roles: &[],
    tables: &[],
    lifetimes: &[],
};

#[test]
fn only_a_role_that_runs_raft_is_split_into_groups() {
    const RAFT: Role = Role { name: "Store", coordinated: true, replicas: 3 };
    const LATTICES: Role = Role { coordinated: false, ..RAFT };
    let cluster = Cluster { groups: Some(4), ..three() };
    let ranges = |roles| cluster.layout_of(&Schema { roles, ..OLD }, 0).unwrap().ranges[0].len();
    assert_eq!([ranges(&[RAFT]), ranges(&[LATTICES])], [4, 1]);
}

#[test]
fn each_version_finds_its_settings_by_name() {
    const NEW: Schema =
        Schema { version: 2, settings: &[KEY, Setting { name: "hour", default: None, ..LIMIT }], ..OLD };
    let (mut cluster, both) = (three(), [&NEW, &OLD]);
    cluster.serve = Some("0000000000000001".into());
    assert!(cluster.resolve_settings(&both).unwrap_err().to_string().contains("`key` has no default"));
    cluster.settings.extend([("key".into(), SettingValue::Text("k".into())), ("limit".into(), SettingValue::Int(5))]);
    assert_eq!(cluster.resolve_settings(&both).unwrap(), [["k", ""], ["5", "k"]]);
    cluster.serve = None;
    assert!(cluster.resolve_settings(&both).unwrap_err().to_string().contains("`hour` has no default"));
    cluster.settings.insert("hour".into(), SettingValue::Int(18));
    assert_eq!(cluster.resolve_settings(&both).unwrap(), [["k", "18"], ["", "k"]]);
    cluster.serve = Some("3".into());
    assert!(cluster.resolve_settings(&both).unwrap_err().to_string().contains("has only 0000000000000002, "));
}

#[test]
fn a_carried_version_has_each_setting_of_the_served_one_that_fits_it() {
    const CARRIED: Schema = Schema { settings: &[LIMIT], ..OLD };
    const WIDER: Schema = Schema { version: 2, settings: &[Setting { check: |_| Ok(()), ..LIMIT }], ..OLD };
    let (mut cluster, both) = (three(), [&WIDER, &CARRIED]);
    assert_eq!(cluster.resolve_settings(&both).unwrap(), [["3"], ["3"]]);
    cluster.settings.insert("limit".into(), SettingValue::Int(300));
    assert_eq!(cluster.resolve_settings(&both).unwrap(), [["300"], [""]]);
}

#[test]
fn a_carried_version_has_the_settings_of_its_lifetimes_even_beyond_their_ranges() {
    const KEPT: becalm_node::Lifetime =
        becalm_node::Lifetime { of: becalm_node::Expiring::Answers(1), role: 0, seconds: |_| 1, setting: Some(0) };
    const CARRIED: Schema = Schema { settings: &[LIMIT], lifetimes: &[KEPT], ..OLD };
    const WIDER: Schema = Schema { version: 2, settings: &[Setting { check: |_| Ok(()), ..LIMIT }], ..CARRIED };
    let (mut cluster, both) = (three(), [&WIDER, &CARRIED]);
    assert_eq!(cluster.resolve_settings(&both).unwrap(), [["3"], ["3"]]);
    cluster.settings.insert("limit".into(), SettingValue::Int(300));
    assert_eq!(cluster.resolve_settings(&both).unwrap(), [["300"], ["300"]]);
    cluster.serve = Some("0000000000000001".into());
    assert!(cluster.resolve_settings(&both).unwrap_err().to_string().contains("`limit` must be small"));
    cluster.serve = None;
    cluster.settings.insert("limit".into(), SettingValue::Text("long".into()));
    assert!(cluster.resolve_settings(&both).unwrap_err().to_string().contains("`limit` must be small"));
}

#[test]
fn a_carried_service_has_its_address_if_its_namesake_has_no_secret() {
    const KEYED: becalm_node::ExternalService = becalm_node::ExternalService {
        name: "pay",
        secret: Some(1),
        settings: &[0],
        address: |settings| Some(format!("https://pay.example/v{}", settings[0].parse::<u8>().unwrap())),
        called_with_holds: &[],
    };
    const CARRIED: Schema = Schema { services: &[KEYED], ..OLD };
    const NEW: Schema =
        Schema { version: 2, services: &[becalm_node::ExternalService { secret: None, ..KEYED }], ..OLD };
    let mut cluster = three();
    cluster.settings.insert("key".into(), SettingValue::Text("k".into()));
    assert_eq!(cluster.resolve_settings(&[&NEW, &CARRIED]).unwrap(), [["3", "k"], ["3", "k"]]);
}

#[test]
fn settings_are_checked_and_never_quoted() {
    let declared = [&OLD];
    let mut cluster = three();
    assert!(cluster.resolve_settings(&declared).unwrap_err().to_string().contains("`key` has no default"));
    cluster.settings.insert("key".into(), SettingValue::Text("hunter2".into()));
    assert_eq!(cluster.resolve_settings(&declared).unwrap(), [["3", "hunter2"]]);
    cluster.settings.insert("limit".into(), SettingValue::Int(300));
    assert!(cluster.resolve_settings(&declared).unwrap_err().to_string().contains("`limit` must be small"));
    assert!(!format!("{cluster:?}").contains("hunter2"));
    assert!(!Cluster::parse("[settings]\nkey = \"hunter2").unwrap_err().to_string().contains("hunter2"));
}

#[test]
fn hubs_serve_their_own_zone_evenly_and_keep_gateways_apart() {
    let names: Vec<_> = (0..72).map(|n| format!("m{n}")).collect();
    let places: Vec<_> = names.iter().zip(["a", "b", "c"].iter().cycle()).map(|(m, zone)| (&**m, *zone)).collect();
    let mut cluster = cluster(&places);
    assert!(cluster.hubs().is_empty());
    cluster.nodes[30..60].iter_mut().for_each(|node| node.role = GATEWAY.into());
    cluster.nodes[60..].iter_mut().for_each(|node| node.role = HUB.into());
    let hubs = cluster.hubs();
    for hub in 60..72 {
        let leaves: Vec<_> = (0..60).filter(|&leaf| hubs[leaf].unwrap()[0] == hub).collect();
        assert_eq!((leaves.len(), hubs[hub as usize]), (5, None));
        for &leaf in &leaves {
            let spare = hubs[leaf].unwrap()[1];
            assert_eq!((leaf as u32 % 3, spare % 3, leaf < 30), (hub % 3, hub % 3, leaves[0] < 30));
            assert_ne!(spare, hub);
        }
    }
    let near = cluster.near(0);
    assert!((0..72).filter(|&node| near.distance(node) < becalm_node::Distance::Far).eq((0..72).step_by(3)));

    // A role that uses no hub leaves them all to the others.
    cluster.nodes[15..30].iter_mut().for_each(|node| node.role = "ledger".into());
    cluster.through_hubs.push(["store".into(), GATEWAY.into()]);
    let uses = |a: usize, b: usize| cluster.uses_hubs(&cluster.nodes[a], &cluster.nodes[b]);
    assert_eq!([uses(0, 30), uses(30, 0), uses(15, 30), uses(0, 15)], [true, true, false, false]);
    assert_eq!(cluster.hubs()[30..60].iter().map(|hubs| hubs.unwrap()[0]).collect::<HashSet<_>>().len(), 9);

    cluster.nodes[60..63].iter_mut().for_each(|hub| hub.serves = Some(GATEWAY.into()));
    let hubs = cluster.hubs();
    assert!((0..15).chain(30..60).all(|leaf| (hubs[leaf].unwrap()[0] < 63) == (leaf >= 30)));

    cluster.nodes.truncate(61);
    cluster.nodes[60].serves = None;
    assert!(cluster.hubs()[..60].iter().all(|&hubs| hubs == Some([60, 60])));
}

#[test]
fn retired_nodes_take_no_share_of_the_hubs() {
    let mut cluster = cluster(&[[("m0", "a"); 24].as_slice(), &[("m1", "a"); 3]].concat());
    cluster.nodes[..18].iter_mut().for_each(|node| node.is_retired = true);
    cluster.nodes[24..].iter_mut().for_each(|node| node.role = HUB.into());
    assert_eq!(Vec::from_iter(cluster.hubs()[18..24].iter().map(|hubs| hubs.unwrap()[0])), [24, 24, 25, 25, 26, 26]);
}

#[test]
fn a_hub_on_each_machine_carries_only_what_leaves_its_cell() {
    let places = [("m0", "a"), ("m1", "b"), ("m2", "c"), ("m3", "a"), ("m4", "b"), ("m5", "c")];
    let mut cluster = cluster(&places.repeat(3));
    cluster.nodes[6..12].iter_mut().for_each(|node| node.role = GATEWAY.into());
    cluster.nodes[12..].iter_mut().for_each(|node| node.role = HUB.into());
    let hubs = cluster.hubs();
    assert!((0..12).all(|leaf| hubs[leaf as usize] == Some([12 + leaf % 6, 12 + (leaf + 3) % 6])), "{hubs:?}");
    let layout = cluster.layout(&[("Store", 3)]).unwrap();
    assert_eq!(cluster.direct_peers(&layout, 7), [0, 1, 2, 6, 7, 8, 12, 13, 14]);
    assert_eq!((cluster.hub_batch(), cluster.hubs_of_the_cell(&layout, 13)), (5 * 200, vec![]));
    cluster.hubs_within_cells = true;
    assert_eq!(cluster.direct_peers(&layout, 7), [1, 7, 13]);
    assert_eq!(cluster.hubs_of_the_cell(&layout, 13), [12, 13, 14]);

    cluster.nodes[12].is_retired = true;
    assert!(cluster.hubs().into_iter().flatten().flatten().all(|hub| hub != 12));
}

#[test]
fn secrets_are_fresh_never_replaced_and_never_quoted() {
    let folder = tempfile::tempdir().unwrap();
    let [(path, a), (_, b)] = ["a", "b"].map(|name| {
        let path = folder.path().join(name);
        Secrets::create(&path).unwrap();
        (path.clone(), Cluster { secrets: Some(path), ..three() })
    });
    let [ours, theirs] = [&a, &b].map(|cluster| cluster.load_secrets().unwrap());
    assert!(ours.hash_seed != theirs.hash_seed && ours.peer_key.0 != theirs.peer_key.0);
    assert_ne!(ours.peer_key.0, ours.admin_key.0);
    assert!(Secrets::create(&path).is_err());
    for weak in ["hash_seed = 1\npeer_key = 'hunter2'\nadmin_key = 'hunter2'", "hash_seed = 'hunter2'"] {
        std::fs::write(&path, weak).unwrap();
        assert!(!a.load_secrets().err().unwrap().to_string().contains("hunter2"));
    }
}
