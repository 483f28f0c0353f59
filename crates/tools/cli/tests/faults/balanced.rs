//! Quillmart behind a real HAProxy, which `becalm balancer` keeps current while machines join, leave and die.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use becalm_cluster::Cluster;
use quillmart_load::report::Report;
use quillmart_load::{fill, run};

use super::haproxy::{Haproxy, await_that};
use super::machines::Fleet;
use super::scaling::{Guard, PROGRAM, becalm, under_load};
use super::{parse, provider, share_the_machine};

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn the_conformance_cases_pass_through_haproxy_while_a_machine_loses_power() {
    let _share = share_the_machine();
    let provider = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = provider.local_addr().unwrap();
    let fleet = Fleet::launch(&format!("http://{address}"), "--combine");
    let (haproxy, _follower) = balance(&fleet);
    grow(&fleet, &haproxy);
    drop(provider);
    let mut cases = Command::new("python3");
    cases.args([format!("{PROGRAM}/conformance.py"), format!("--url=http://{}", haproxy.address)]);
    cases.args(["--admin-token=token".into(), format!("--provider-port={}", address.port())]);
    let mut cases = Guard(cases.spawn().expect("python3 is installed"));
    std::thread::sleep(Duration::from_secs(2));
    fleet.cut_power(1);
    assert!(cases.0.wait().unwrap().success());
    await_that(|| machines_reached(&fleet, &haproxy) == Some(5));
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn haproxy_and_a_routing_generator_follow_a_cluster_to_machines_that_are_all_new() {
    let (_share, provider) = (share_the_machine(), provider());
    let fleet = Fleet::launch(&provider.url(), "--combine");
    let (haproxy, _follower) = balance(&fleet);
    fleet.succeeds("routes .");
    let _routes = Guard(becalm(fleet.dir.path(), "routes away --follow").spawn().unwrap());
    let routes = fleet.dir.path().join("routes.json");
    let targets = [
        (format!("--seed 1 --url http://{}", haproxy.address), None),
        ("--seed 2 --misroute 0.1 --http2 1 --routes".into(), Some(&*routes)),
    ];
    let [through_haproxy, by_the_map] = targets.each_ref().map(|(target, file)| {
        let target = format!("--admin-token token --threads 2 {target}");
        fill::fill(&parse(&format!("--carts 20000 --window 128 {target}"), *file)).unwrap();
        let traffic =
            "--rate 500 --outside-fault scaling --warm-up 0 --seconds 15 --patience 120 --quiet --connections 600";
        let options: run::Options = parse(&format!("{traffic} --provider {} {target}", provider.url()), *file);
        move || {
            let report = Report::new(&run::run(&options).unwrap(), &Default::default());
            let failed = report.timeline.iter().map(|second| (second.counts.refused, second.counts.unknown));
            println!("{report}refused and unknown: {:?}", Vec::from_iter(failed));
            assert!(report.violations == 0 && report.units_sold > 0);
        }
    });
    let change = || {
        grow(&fleet, &haproxy);
        fleet.list(&[4, 5, 6], &[]);
        fleet.succeeds("scale . --machines machines");
        (1..=3).for_each(|machine| fleet.cut_power(machine));
        for file in ["haproxy.cfg", "routes.json"].map(|file| fleet.dir.path().join(file)) {
            await_that(|| !fs::read_to_string(&file).unwrap().contains(&format!("{}:", fleet.address(1))));
        }
        await_that(|| machines_reached(&fleet, &haproxy) == Some(3));
    };
    under_load(through_haproxy, || under_load(by_the_map, change));
}

/// Starts HAProxy, which names the gateway in each response, and the command that keeps it current. That has only a copy of
/// the cluster's first files, as on a machine of its own.
fn balance(fleet: &Fleet) -> (Haproxy, Guard) {
    let (dir, address) = (fleet.dir.path(), format!("{}:16680", fleet.address(200)));
    fs::create_dir_all(dir.join("away/certificates")).unwrap();
    for file in ["cluster.toml", "cluster.secrets", "certificates/ca.pem"] {
        std::os::unix::fs::symlink(dir.join(file), dir.join("away").join(file)).unwrap();
    }
    fleet.succeeds(&format!("balancer away --listen {address}"));
    let written = fs::read_to_string(dir.join("haproxy.cfg")).unwrap();
    fs::write(dir.join("haproxy.cfg"), written.replace("# BEGIN", "    http-response set-header gateway %s\n# BEGIN"))
        .unwrap();
    let haproxy = Haproxy::start(dir, address.parse().unwrap());
    let follower = becalm(dir, "balancer away --reload").arg(format!("kill -USR2 {}", haproxy.master.id())).spawn();
    (haproxy, Guard(follower.unwrap()))
}

fn grow(fleet: &Fleet, haproxy: &Haproxy) {
    fleet.list(&[1, 2, 3, 4, 5, 6], &[]);
    (4..=6).for_each(|machine| fleet.start(machine, ""));
    fleet.succeeds("scale . --machines machines --shards 2");
    await_that(|| machines_reached(fleet, haproxy) == Some(6));
}

/// Reads 100 carts. Returns how many machines served them, if each was served by one that holds it.
fn machines_reached(fleet: &Fleet, haproxy: &Haproxy) -> Option<usize> {
    let cluster = Cluster::load(&fleet.dir.path().join("cluster.toml")).unwrap();
    let mut layout = cluster.map.as_ref().unwrap().layout();
    layout.seed = cluster.load_secrets().unwrap().hash_seed;
    let machine_of = |id: u32| &cluster.nodes[id as usize].machine;
    let reached = (0..100).map(|number| {
        let response = Some(haproxy.get(&format!("/carts/c{number}"))).filter(|it| it.problem().is_none())?;
        let gateway = response.head.lines().find_map(|line| line.strip_prefix("gateway: "))?;
        let machine = machine_of(cluster.node_id(gateway).unwrap());
        let replicas = layout.replicas(layout.shard_of(0, format!("c{number}\0").as_bytes()));
        replicas.iter().any(|&replica| machine_of(replica) == machine).then_some(machine)
    });
    Some(reached.collect::<Option<BTreeSet<_>>>()?.len())
}
