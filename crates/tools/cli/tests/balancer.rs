//! The files of `becalm routes` and `becalm balancer`, and a real HAProxy in front of gateways that only say their names.

#![cfg(target_os = "linux")]

#[path = "balancer/clients.rs"]
mod clients;
#[path = "faults/haproxy.rs"]
mod haproxy;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::{Arc, Mutex};

use becalm_cluster::Cluster;
use becalm_data::{Text, Value};
use clap::Parser;
use haproxy::{Haproxy, await_that};
use tempfile::TempDir;

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/balancer.calm");
const QUILLMART: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/quillmart");

#[test]
fn only_their_owner_can_read_the_files_with_the_seed_and_no_other_file_is_replaced() {
    let site = Site::new();
    for (command, file) in [("routes", "routes.json"), ("balancer", "haproxy.cfg")] {
        (0..2).for_each(|_| site.becalm(command, "").unwrap());
        assert!(site.read(file).contains(&site.cluster.load_secrets().unwrap().hash_seed.to_string()));
        assert_eq!(fs::metadata(site.dir.path().join(file)).unwrap().permissions().mode() & 0o777, 0o600);
        let secrets = site.read("cluster.secrets");
        assert!(site.becalm(command, "--to cluster.secrets").unwrap_err().contains("exists, and is not"));
        assert_eq!(site.read("cluster.secrets"), secrets);
    }
}

#[test]
fn an_operators_own_lines_stay_when_the_configuration_is_written_again() {
    let site = Site::new();
    site.becalm("balancer", "").unwrap();
    let edited = format!("# before\n{}# after\n", site.read("haproxy.cfg"));
    site.write("haproxy.cfg", &edited.replace("backend anywhere", "backend stale"));
    site.becalm("balancer", "").unwrap();
    assert_eq!(site.read("haproxy.cfg"), edited);
    assert!(site.becalm("balancer", "--listen 127.0.0.1:81").unwrap_err().contains("edit its `bind`"));
    assert!(site.becalm("balancer", "--reload false").unwrap_err().contains("--reload ended with"));
    site.write("haproxy.cfg", &edited.replace("# END", "#"));
    assert!(site.becalm("balancer", "").unwrap_err().contains("lacks the line `# END"));
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn every_kind_of_key_reaches_a_machine_that_holds_it() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let text = |text: &str| Text::from(text).to_bytes().to_vec();
    let ints = (0..63).flat_map(|bit| [1i64 << bit, (1 << bit) - 1]).chain([239, 240, i64::MAX]);
    for int in ints {
        for (written, room) in
            [(format!("r{int}"), format!("r{int}")), (format!("%C3%a9+%2F%3F+%25{int}"), format!("é+/?+%{int}"))]
        {
            let requests = [
                (format!("/v1.0/@rooms:all/{written}?x=/y"), 0, text(&room)),
                (format!("/rows/{int}/widths"), 1, int.to_bytes().to_vec()),
                (format!("/seats/{int}/{written}"), 2, [text(&room), int.to_bytes().to_vec()].concat()),
                (format!("/pages/{written}/{int}"), 0, text(&format!("é #,)'$HOME%\n{room}/{int}"))),
            ];
            for (target, role, key) in requests {
                let (reached, holders) = (haproxy.get(&target).body, site.holders(role, &key));
                assert!(holders.contains(&reached), "{target} reached {reached}, and not one of {holders:?}");
            }
        }
    }
    for target in
        ["/rows/-5/widths", "/rows/x/widths", "/rows//widths", "/pages/%zz/1", "/pages/%00/01", "/", "/no/such"]
    {
        assert_eq!(haproxy.get(target).status, 200, "{target}");
    }
    for target in ["/rooms/search?room=a", "/v1x0/@rooms:all/a"] {
        assert_eq!(BTreeSet::from_iter((0..90).map(|_| haproxy.get(target).body)).len(), 9, "{target}");
    }
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_hot_key_is_shared_among_all_gateways_until_it_cools() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let reached = Mutex::new(BTreeSet::new());
    let has_reached_all = || {
        let burst = Vec::from_iter((0..100).map(|_| haproxy.get("/rows/7/widths").body));
        let mut reached = reached.lock().unwrap();
        reached.extend(burst);
        reached.len() == 9
    };
    std::thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(|| await_that(has_reached_all))));
    assert!((0..30).all(|_| site.holders(1, &8.to_bytes()).contains(&haproxy.get("/rows/8/widths").body)));
    let holders = site.holders(1, &7.to_bytes());
    await_that(|| (0..8).all(|_| holders.contains(&haproxy.get("/rows/7/widths").body)));
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_request_leaves_its_cell_only_while_all_of_that_is_down() {
    let site = Site::new();
    let (haproxy, unready) = site.serve();
    let holders = site.holders(1, &7.to_bytes());
    let reached = || BTreeSet::from_iter((0..30).map(|_| haproxy.get("/rows/7/widths").body));
    *unready.lock().unwrap() = holders.iter().skip(1).cloned().collect();
    await_that(|| reached().iter().eq(holders.first()));
    *unready.lock().unwrap() = holders.clone();
    await_that(|| reached().difference(&holders).count() == 6);
    *unready.lock().unwrap() = site.cluster.machines.iter().map(|machine| machine.name.clone()).collect();
    await_that(|| haproxy.get("/rows/7/widths").problem() == Some((503, "refused".into())));
    unready.lock().unwrap().clear();
    await_that(|| reached() == holders);
    assert_eq!(haproxy.get("/hang-up").problem(), Some((504, "unknown".into())));
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_connection_that_was_idle_through_a_reload_is_still_answered() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let ask = |mut stream: &TcpStream| {
        stream.write_all(b"GET /rows/7/widths HTTP/1.1\r\nhost: site\r\n\r\n").unwrap();
        read_message(stream).filter(|head| head.starts_with("HTTP/1.1 200")).expect("an answer")
    };
    let idle = TcpStream::connect(haproxy.address).unwrap();
    assert!(!ask(&idle).contains("connection: close"));
    site.write(
        "haproxy.cfg",
        &site.read("haproxy.cfg").replace("# BEGIN", "http-response set-header is-new 1\n# BEGIN"),
    );
    // HAProxy ignores a signal that comes while it is starting.
    let reload = format!("kill -USR2 {} && sleep 3", haproxy.master.id());
    await_that(|| {
        assert!(Command::new("sh").arg("-c").arg(&reload).status().unwrap().success());
        (0..100).all(|_| haproxy.get("/").head.contains("is-new"))
    });
    ask(&idle);
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_request_that_a_gateway_has_been_sent_never_gets_haproxys_own_400() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let answer = |mut stream: TcpStream| {
        let mut text = String::new();
        _ = stream.read_to_string(&mut text);
        text
    };
    // The first goes to a cell, and the second to any gateway.
    for target in ["/rows/7/widths?unanswered", "/no/key?unanswered"] {
        let mut stream = TcpStream::connect(haproxy.address).unwrap();
        stream.write_all(format!("GET {target} HTTP/1.1\r\nhost: site\r\n\r\n").as_bytes()).unwrap();
        await_that(|| site.requests.lock().unwrap().iter().any(|(_, head)| head.contains(target)));
        stream.shutdown(Shutdown::Write).unwrap();
        let text = answer(stream);
        assert!(text.is_empty() || text.starts_with("HTTP/1.1 504"), "{target} got {text}");
    }
    let mut stream = TcpStream::connect(haproxy.address).unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\nnot a header\r\n\r\n").unwrap();
    assert!(answer(stream).starts_with("HTTP/1.1 400"), "a malformed request is still refused");
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn only_a_request_that_stores_nothing_is_sent_again_and_only_while_the_routes_are_current() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let mut number = 0;
    let mut ask = |path: &str| {
        number += 1;
        let target = format!("{path}?{number}&lost-once");
        (haproxy.get(&target).status, site.reached_by(&target).len())
    };
    await_that(|| ask("/rows/7/widths") == (200, 2));
    assert_eq!(["/rooms/search", "/rows/7/widen", "/no/such"].map(&mut ask), [(200, 2), (504, 1), (504, 1)]);
    let elsewhere = site.machines().difference(&site.holders(1, &7.to_bytes())).next().unwrap().clone();
    site.probes.lock().unwrap().edited.insert(elsewhere);
    await_that(|| ask("/rows/7/widths") == (504, 1));
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_gateway_keeps_its_requests_while_it_is_unready_and_loses_them_once_it_is_silent() {
    let site = Site::new();
    site.becalm("balancer", &format!("--listen {}", site.address())).unwrap();
    site.write("haproxy.cfg", &site.read("haproxy.cfg").replace("timeout server 15s", "timeout server 1h"));
    let (haproxy, unready) = site.serve();
    let (target, mut text) = ("/rows/7/widen?unanswered", String::new());
    let mut stream = begin(&haproxy, target);
    await_that(|| site.reached_by(target).len() == 1);
    let machine = site.reached_by(target).remove(0);

    unready.lock().unwrap().insert(machine.clone());
    let probes = || site.reached_by("/ready").iter().filter(|&reached| *reached == machine).count();
    let before = probes();
    await_that(|| probes() > before + 4);
    assert!((0..30).all(|_| haproxy.get("/rows/7/widths").body != machine));
    assert!(is_waiting(&stream));

    site.probes.lock().unwrap().silent.insert(machine.clone());
    await_that(|| !is_waiting(&stream));
    stream.set_nonblocking(false).and_then(|()| stream.read_to_string(&mut text)).unwrap();
    assert!(text.starts_with("HTTP/1.1 504"), "{text}");
    assert_eq!(site.reached_by(target), [machine]);
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_gateway_gets_requests_by_its_weight_and_no_more_than_it_asks_for() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let (holders, mut number) = (Vec::from_iter(site.holders(1, &7.to_bytes())), 0);
    // Opens so many requests, and gives how many each holder is sent. The others must be refused.
    let mut spread = |lines: [&str; 3], count: usize| {
        site.probes.lock().unwrap().lines = holders.iter().cloned().zip(lines.map(String::from)).collect();
        number += 1;
        let target = format!("/rows/7/widen?{number}&unanswered");
        let streams = Vec::from_iter((0..count).map(|_| begin(&haproxy, &target)));
        await_that(|| site.reached_by(&target).len() + streams.iter().filter(|it| !is_waiting(it)).count() == count);
        for mut stream in streams.iter().filter(|it| !is_waiting(it)) {
            let mut start = [0; 12];
            stream.read_exact(&mut start).unwrap();
            assert_eq!(&start, b"HTTP/1.1 503");
        }
        Vec::from_iter(holders.iter().map(|holder| site.reached_by(&target).iter().filter(|&it| it == holder).count()))
    };
    await_that(|| spread(["100% maxconn:0", "1% maxconn:0", "1% maxconn:0"], 12)[0] >= 10);
    await_that(|| spread(["100% maxconn:1", "100% maxconn:2", "1% maxconn:3"], 12) == [1, 2, 3]);
    await_that(|| spread(["100% maxconn:0"; 3], 12) == [4, 4, 4]);
}

#[test]
fn a_routing_map_that_is_kept_current_has_the_gateways_weights_and_marks_the_routes_that_only_read() {
    let site = Site::new();
    let machines = Vec::from_iter(site.machines());
    site.stand_in().lock().unwrap().insert(machines[0].clone());
    site.probes.lock().unwrap().lines.insert(machines[1].clone(), "1% maxconn:0".into());
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    command.args(["routes", ".", "--follow", "--program", PROGRAM]).current_dir(&site.dir);
    let mut follower = command.spawn().unwrap();
    let all = |list: &str, field: &str| {
        let text = fs::read_to_string(site.dir.path().join("routes.json")).unwrap_or_default();
        let map: serde_json::Value = serde_json::from_str(&text).unwrap_or_default();
        Vec::from_iter(map[list].as_array().into_iter().flatten().map(|it| it[field].to_string()))
    };
    let weight_of = |machine: &String| ["0", "1", "100"][machines.iter().position(|it| it == machine).unwrap().min(2)];
    let expected = Vec::from_iter(site.cluster.http_nodes().map(|(_, node)| weight_of(&node.machine)));
    await_that(|| all("gateways", "weight") == expected);
    // Weights do not wait for a look at the cluster, which now fails.
    site.write("cluster.toml", "not a cluster");
    site.probes.lock().unwrap().lines.clear();
    await_that(|| !all("gateways", "weight").contains(&"1".into()));
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert_eq!(all("routes", "only_reads"), ["true", "true", "true", "true", "true", "false"]);
}

#[test]
fn weights_are_asked_for_without_tls_once_the_cluster_has_turned_it_off() {
    let site = Site::new();
    site.stand_in();
    let without_tls = site.read("cluster.toml");
    site.write("cluster.toml", &without_tls.replace("trust_network = true", "tls = \"tls\""));
    run(&site.dir, "cluster.toml", "certs").unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    command.args(["routes", ".", "--follow", "--program", PROGRAM]).current_dir(&site.dir);
    let mut follower = command.spawn().unwrap();
    let are_all = |weight: u8| {
        let text = fs::read_to_string(site.dir.path().join("routes.json")).unwrap_or_default();
        text.matches(&format!("\"weight\": {weight}\n")).count() == site.cluster.http_nodes().count()
    };
    // The stand-ins speak no TLS.
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        await_that(|| are_all(0));
        site.write("cluster.toml", &without_tls);
        await_that(|| are_all(100));
    }));
    follower.kill().and_then(|()| follower.wait()).unwrap();
    outcome.unwrap();
}

/// Sends a request, and leaves its connection non-blocking.
fn begin(haproxy: &Haproxy, target: &str) -> TcpStream {
    let mut stream = TcpStream::connect(haproxy.address).unwrap();
    stream.write_all(format!("GET {target} HTTP/1.1\r\nhost: site\r\nconnection: close\r\n\r\n").as_bytes()).unwrap();
    stream.set_nonblocking(true).unwrap();
    stream
}

fn is_waiting(stream: &TcpStream) -> bool {
    stream.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_silent_connection_is_closed_without_a_page_of_haproxys() {
    let site = Site::new();
    let (haproxy, _) = site.serve();
    let (mut silent, mut text) = (TcpStream::connect(haproxy.address).unwrap(), String::new());
    _ = silent.read_to_string(&mut text);
    assert_eq!(text, "");
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_gateway_that_wants_tls_of_haproxy_does_not_make_a_clients_request_invalid() {
    let site = Site::new();
    assert_eq!(site.serve().0.get("/wants-tls").problem(), Some((503, "refused".into())));
}

#[test]
#[ignore = "needs HAProxy; `.ci/run` runs it"]
fn a_listed_page_can_read_haproxys_own_errors() {
    for (listed, allowed) in [("'https://a.example', 'http://[::1]:8000'", "http://[::1]:8000"), ("'*'", "*")] {
        let site = Site::new();
        site.write("cluster.toml", &format!("allow_origins = [{listed}]\n{}", site.read("cluster.toml")));
        let (haproxy, unready) = site.serve();
        let ask = |line: &str| haproxy.ask(&format!("{line} HTTP/1.1\r\norigin: http://[::1]:8000"));
        let is_readable = |head: &str| {
            let values = head.lines().filter_map(|line| line.strip_prefix("access-control-allow-origin: "));
            values.eq([allowed])
        };
        let lost = ask("GET /hang-up");
        assert!(lost.problem() == Some((504, "unknown".into())) && is_readable(&lost.head), "{}", lost.head);

        *unready.lock().unwrap() = site.cluster.machines.iter().map(|machine| machine.name.clone()).collect();
        await_that(|| haproxy.get("/rows/7/widths").status == 503);
        let (refused, preflight) = (ask("GET /rows/7/widths"), ask("OPTIONS /rows/7/widths"));
        assert!(refused.status == 503 && is_readable(&refused.head), "{}", refused.head);
        assert!(refused.head.contains("access-control-expose-headers: retry-after"), "{}", refused.head);
        assert!(preflight.status == 200 && is_readable(&preflight.head), "{}", preflight.head);
        assert!(preflight.head.contains("access-control-allow-headers: authorization"), "{}", preflight.head);
        let other = haproxy.ask("GET /rows/7/widths HTTP/1.1\r\norigin: https://a.example.net");
        assert_eq!(other.head.contains("access-control"), allowed == "*");
        assert!(!haproxy.get("/rows/7/widths").head.contains("access-control"));
    }
}

#[test]
fn a_configuration_must_have_tls_just_if_the_gateways_do() {
    let site = Site::new();
    site.becalm("balancer", "").unwrap();
    let plain = site.read("cluster.toml");
    site.write("cluster.toml", &format!("{plain}\n[https]\ncertificate = \"site.pem\"\nkey = \"site.key\"\n"));
    assert!(site.becalm("balancer", "").unwrap_err().contains("have a certificate"));
    let with_tls = "    default-server ssl ca-file site.pem verifyhost site\nfrontend service";
    site.write("haproxy.cfg", &site.read("haproxy.cfg").replace("frontend service", with_tls));
    site.becalm("balancer", "").unwrap();
    site.write("cluster.toml", &plain);
    assert!(site.becalm("balancer", "").unwrap_err().contains("have no certificate"));
}

#[test]
fn a_machines_name_comes_with_the_address_that_it_last_had() {
    let site = Site::new();
    let address = &site.cluster.machines[0].address;
    let file = site.read("cluster.toml").replace(&format!("{address}:"), "0.0.0.0:");
    site.write("cluster.toml", &file.replace(&format!("address = {address:?}"), "address = \"localhost\""));
    site.becalm("balancer", "").unwrap();
    let configuration = site.read("haproxy.cfg");
    let lines = Vec::from_iter(configuration.lines().filter(|line| line.contains(" localhost:")));
    assert!(!lines.is_empty() && lines.iter().all(|line| line.contains(" init-addr 127.0.0.1 ")), "{lines:?}");
}

#[test]
fn a_reload_that_closely_follows_another_is_repeated_in_case_it_was_lost() {
    let site = Site::new();
    // The first reload changes the cluster, and the third ends the command.
    let reload = "sed -i s/16680/16681/ cluster.toml; grep -c :16681 haproxy.cfg >> seen; [ $(wc -l < seen) != 3 ] || kill $PPID";
    let mut command = Command::new("timeout");
    command.args(["120", env!("CARGO_BIN_EXE_becalm"), "balancer", ".", "--program", PROGRAM, "--reload", reload]);
    command.current_dir(&site.dir).status().unwrap();
    assert_eq!(site.read("seen"), "0\n36\n36\n");
}

#[test]
fn the_load_generator_sends_each_write_to_a_machine_that_holds_its_key() {
    let settings = "--set-env admin_token=TOKEN --set-env payments_key=KEY --set-env payments_url=URL";
    let site = Site::of(QUILLMART, ["cart", "checkout", "stock"], settings);
    site.becalm("routes", "").unwrap();
    site.stand_in();
    let words = "fill --admin-token token --carts 200 --threads 3 --window 6 --routes".split(' ').map(Into::into);
    let options = quillmart_load::fill::Options::parse_from(words.chain([site.dir.path().join("routes.json")]));
    quillmart_load::fill::fill(&options).unwrap();
    let mut keys = BTreeSet::new();
    for (machine, head) in site.requests.lock().unwrap().iter().filter(|(_, head)| head.contains("host: quillmart")) {
        let [_, _, kind, key, ..] = Vec::from_iter(head.split([' ', '/']))[..] else { panic!("{head}") };
        let role = if kind == "carts" { 0 } else { 2 };
        assert!(site.holders(role, &Text::from(key).to_bytes()).contains(machine), "{head} reached {machine}");
        keys.insert(key.to_owned());
    }
    assert_eq!(keys.len(), 200 + 10);
}

/// The files of a cluster of nine machines, which have three shards of each role.
struct Site {
    dir: TempDir,
    program: &'static str,
    roles: [&'static str; 3],
    cluster: Cluster,
    /// The head of each request that a gateway has been sent, after its machine.
    requests: Requests,
    probes: Arc<Mutex<Probes>>,
    /// No other test has the network of this address while it listens.
    claim: TcpListener,
}

/// The machines that say that they are not ready.
type Unready = Arc<Mutex<BTreeSet<String>>>;

/// The machines that answer probes in other ways than usual.
#[derive(Default)]
struct Probes {
    silent: BTreeSet<String>,
    /// These serve another version of the program.
    edited: BTreeSet<String>,
    /// What each tells an agent check.
    lines: BTreeMap<String, String>,
}

type Requests = Arc<Mutex<Vec<(String, String)>>>;

impl Site {
    fn new() -> Site {
        Site::of(PROGRAM, ["room", "row", "seat"], "")
    }

    fn of(program: &'static str, roles: [&'static str; 3], settings: &str) -> Site {
        let claim = |network: String| Some((TcpListener::bind(format!("{network}.254:16500")).ok()?, network));
        let networks = (0..=255).map(|third| format!("127.{}.{third}", 1 + std::process::id() % 250));
        let (claim, network) = networks.filter_map(claim).next().expect("a free loopback network");
        let dir = TempDir::new().unwrap();
        let machines = (1..=9).map(|machine| format!("{network}.{machine} zone-{}\n", machine % 3));
        fs::write(dir.path().join("machines"), String::from_iter(machines)).unwrap();
        let nodes = String::from_iter(roles.iter().chain(&["gateway"]).map(|role| format!("--nodes {role}=9 ")));
        run(
            &dir,
            program,
            &format!(
                "cluster --machines machines --trust-network --separate {nodes} {settings} \
                 --first-port 16600 --http-port 16680"
            ),
        )
        .unwrap();
        Site {
            cluster: Cluster::load(&dir.path().join("cluster.toml")).unwrap(),
            dir,
            claim,
            program,
            roles,
            requests: Requests::default(),
            probes: Arc::default(),
        }
    }

    fn becalm(&self, command: &str, options: &str) -> Result<(), String> {
        run(&self.dir, self.program, &format!("{command} . {options} --program"))
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.dir.path().join(file)).unwrap()
    }

    fn write(&self, file: &str, text: &str) {
        fs::write(self.dir.path().join(file), text).unwrap();
    }

    /// The machines on which the runtime puts a key.
    fn holders(&self, role: u16, key: &[u8]) -> BTreeSet<String> {
        let mut layout = self.cluster.layout(&self.roles.map(|role| (role, 3))).unwrap();
        layout.seed = self.cluster.load_secrets().unwrap().hash_seed;
        let replicas = layout.replicas(layout.shard_of(role, key)).iter();
        replicas.map(|&id| self.cluster.nodes[id as usize].machine.clone()).collect()
    }

    fn machines(&self) -> BTreeSet<String> {
        self.cluster.machines.iter().map(|machine| machine.name.clone()).collect()
    }

    /// The machines that have been sent a request for this target, each as often as it was.
    fn reached_by(&self, target: &str) -> Vec<String> {
        let (requests, line) = (self.requests.lock().unwrap(), format!("GET {target} "));
        requests.iter().filter(|(_, head)| head.starts_with(&line)).map(|(machine, _)| machine.clone()).collect()
    }

    fn address(&self) -> SocketAddr {
        SocketAddr::new(self.claim.local_addr().unwrap().ip(), 16680)
    }

    /// Starts, for each gateway, a server that answers with its machine's name.
    fn stand_in(&self) -> Unready {
        let unready = Unready::default();
        for (_, node) in self.cluster.http_nodes() {
            for address in
                [self.cluster.http_endpoint(node).unwrap(), self.cluster.machine_of(node).endpoint(node.admin_port)]
            {
                let (listener, machine, unready) =
                    (TcpListener::bind(address).unwrap(), node.machine.clone(), unready.clone());
                // The servers outlive the test, so they keep its claim.
                let (claim, requests) = (self.claim.try_clone().unwrap(), self.requests.clone());
                let (probes, text) = (self.probes.clone(), fs::read(self.program).unwrap_or_default());
                std::thread::spawn(move || {
                    stand_in(&listener, &machine, xxhash_rust::xxh3::xxh3_64(&text), &unready, &probes, &requests);
                    drop(claim);
                });
            }
        }
        unready
    }

    fn serve(&self) -> (Haproxy, Unready) {
        let (unready, address) = (self.stand_in(), self.address());
        self.becalm("balancer", &format!("--listen {address}")).unwrap();
        (Haproxy::start(self.dir.path(), address), unready)
    }
}

fn stand_in(
    listener: &TcpListener,
    machine: &str,
    version: u64,
    unready: &Unready,
    probes: &Mutex<Probes>,
    requests: &Requests,
) {
    let mut unanswered = Vec::new();
    for mut stream in listener.incoming().flatten() {
        let Some(head) = read_message(&stream).filter(|head| !head.starts_with("GET /hang-up ")) else { continue };
        let (is_silent, is_edited, line) = {
            let Probes { silent, edited, lines } = &*probes.lock().unwrap();
            (silent.contains(machine), edited.contains(machine), lines.get(machine).cloned())
        };
        let line = line.unwrap_or("100% maxconn:0".into());
        if head.starts_with("GET /ready?agent ") {
            _ = stream.write_all(format!("{line}\n").as_bytes());
            continue;
        }
        let status =
            if head.starts_with("GET /ready ") && unready.lock().unwrap().contains(machine) { 503 } else { 200 };
        let body = if head.contains(" /carts/") || head.contains(" /items/") { r#"{"lines":[]}"# } else { machine };
        let readiness = format!(r#"{{"weight":{}}}"#, line.split('%').next().unwrap());
        let body = if head.starts_with("GET /ready ") { &readiness } else { body };
        let is_lost = head.contains("lost-once ") && requests.lock().unwrap().iter().all(|(_, seen)| *seen != head);
        requests.lock().unwrap().push((machine.into(), head.clone()));
        if is_lost {
            continue;
        } else if head.contains("unanswered ") || is_silent {
            unanswered.push(stream);
            continue;
        }
        let status =
            if head.starts_with("GET /wants-tls ") { "400 \r\nupgrade: TLS/1.2".into() } else { format!("{status} ") };
        let version = format!("program-version: {:016x}", version ^ u64::from(is_edited));
        let response = format!(
            "HTTP/1.1 {status}\r\nconnection: close\r\n{version}\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        _ = stream.write_all(response.as_bytes());
    }
}

/// Reads a request or a response, and returns its head.
fn read_message(stream: &TcpStream) -> Option<String> {
    let mut reader = BufReader::new(stream);
    let lines = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length = lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    reader.read_exact(&mut vec![0; length.unwrap_or(0)]).ok()?;
    (!lines.is_empty()).then(|| lines.join("\n"))
}

/// Runs `becalm` with the program as its last argument. The error is what it printed.
fn run(dir: &TempDir, program: &str, words: &str) -> Result<(), String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    let output = command.current_dir(dir).args(words.split_whitespace()).arg(program).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}
