//! A program whose data expires: `run` and a cluster let it go, and `explain` says when.

use std::process::Command;
use std::time::{Duration, Instant};

use crate::client::Client;
use crate::cluster::{Cluster, up_command};
use crate::service::Service;

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/examples/expiry.calm");

/// What it printed: its output if it succeeded, and otherwise its errors.
fn becalm(command: &str, options: &[&str]) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_becalm")).args([command, PROGRAM]).args(options).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn the_reference_lets_an_idle_key_go_for_good_and_never_early() {
    let service = Service::run(PROGRAM, &["idle=2".into()]);
    let client = Client(service.address);
    assert_eq!(client.ok("POST /pads/filed {}"), true);
    let began = Instant::now();
    client.ok("PUT /pads/idle/hello {}");
    while client.send("GET /pads/idle").0 != 410 {
        assert!(began.elapsed() < Duration::from_secs(60), "the key never goes");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(began.elapsed() >= Duration::from_secs(2));
    for request in ["PUT /pads/idle/hello {}", "PUT /pads/idle/other {}", "POST /pads/idle {}", "GET /pads/idle"] {
        let (status, body) = client.send(request);
        assert_eq!((status, body["code"].as_str()), (410, Some("expired")), "{request}");
    }
    assert_eq!(client.ok("GET /pads/filed"), 0);
    let document = client.ok("GET /openapi.json");
    assert_eq!(document["paths"]["/pads/{pad}"]["get"]["responses"]["410"]["description"], "expired");
}

#[test]
fn a_setting_that_would_give_no_duration_stops_the_start() {
    let refusal = becalm("run", &["--listen", "127.0.0.1:0", "--set", "idle=0"]).unwrap_err();
    assert!(refusal.contains("idle"), "{refusal}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_cluster_lets_data_go_while_a_machine_is_away_and_that_machine_revives_nothing() {
    let fleet = crate::fleet::Fleet::plan_named("short_lived");
    fleet.launch();
    let (client, began) = (fleet.client(2), Instant::now());
    for pad in ["idle", "filed", "busy"] {
        client.ok(&format!("PUT /pads/{pad}/hello {{}}"));
    }
    assert_eq!(client.ok("POST /pads/filed {}"), true);
    fleet.stop(3);
    let mut notes = 1;
    let mut keep_busy = || {
        client.ok(&format!("PUT /pads/busy/{notes} {{}}"));
        notes += 1;
    };
    let mut alive = vec!["GET /pads/idle", "GET /pads/filed", "POST /pads/filed {}", "PUT /pads/idle/hello {}"];
    let all = alive.clone();
    while !alive.is_empty() {
        keep_busy();
        alive.retain(|request| client.send(request).0 != 410);
        assert!(alive.len() == all.len() || began.elapsed() >= Duration::from_secs(10), "something went early");
        assert!(began.elapsed() < Duration::from_secs(120), "{alive:?} never go");
        std::thread::sleep(Duration::from_millis(200));
    }
    let exported = fleet.ok("export cluster.toml notes --program program.calm");
    assert!(exported.contains("busy") && !exported.contains("idle") && !exported.contains("filed"), "{exported}");
    assert_eq!(client.ok("GET /pads/busy").as_array().unwrap().len(), notes);
    assert!(fleet.start(3).status.success());
    fleet.stop(1);
    for request in all {
        let (status, body) = fleet.client(3).send(request);
        assert_eq!((status, body["code"].as_str()), (410, Some("expired")), "{request}");
    }
}

/// An agent, which is killed with the nodes that it has started.
#[cfg(target_os = "linux")]
pub struct Agent(std::process::Child);

#[cfg(target_os = "linux")]
impl Agent {
    pub fn start(fleet: &crate::fleet::Fleet, machine: usize) -> Agent {
        std::fs::create_dir_all(fleet.path(&format!("m{machine}"))).unwrap();
        let words = format!("agent . --machine {} --bin bin --dir m{machine}", fleet.address(machine));
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        let agent = Agent(command.args(words.split(' ')).current_dir(&fleet.dir).spawn().unwrap());
        let endpoint = format!("{}:{}", fleet.address(machine), becalm_agent::DEFAULT_PORT);
        crate::operations::wait_for(|| std::net::TcpStream::connect(&endpoint).ok());
        agent
    }
}

#[cfg(target_os = "linux")]
impl Drop for Agent {
    fn drop(&mut self) {
        let script = "kill -STOP $0; kill -KILL $(cat /proc/$0/task/$0/children) $0";
        _ = Command::new("sh").args(["-c", script, &self.0.id().to_string()]).status();
        _ = self.0.wait();
    }
}

#[test]
#[cfg(target_os = "linux")]
fn tombstones_and_ages_move_with_every_replica_to_new_machines() {
    let fleet = crate::fleet::Fleet::plan_named("short_lived");
    fleet.launch();
    let list = String::from_iter((4..=6).map(|machine| format!("{} zone-{}\n", fleet.address(machine), machine - 3)));
    std::fs::write(fleet.path("machines"), list).unwrap();
    fleet.ok("certs . --machines machines");
    let _agents = Vec::from_iter((1..=6).map(|machine| Agent::start(&fleet, machine)));
    let writes = |age| {
        [
            format!("PUT /pads/{age}/a {{}}"),
            format!("PUT /pads/{age}-filed/a {{}}"),
            format!("POST /pads/{age}-filed {{}}"),
        ]
    };
    let write = |age| (Instant::now(), writes(age).map(|request| fleet.client(1).ok(&request))).0;
    let await_expiry = |machine, age, began: Instant| {
        let mut alive = writes(age).to_vec();
        while !alive.is_empty() {
            alive.retain(|request| fleet.client(machine).send(request).0 != 410);
            assert!(alive.len() == 3 || began.elapsed() >= Duration::from_secs(10), "something went early");
            assert!(began.elapsed() < Duration::from_secs(300), "{alive:?} never go");
            std::thread::sleep(Duration::from_millis(200));
        }
    };
    await_expiry(1, "old", write("old"));
    let began = write("young");
    fleet.ok("scale . --machines machines");
    (1..=3).for_each(|machine| assert_eq!(fleet.path(&format!("m{machine}/data")).read_dir().unwrap().count(), 0));
    writes("old").iter().for_each(|request| assert_eq!(fleet.client(4).send(request).0, 410, "{request}"));
    await_expiry(4, "young", began);
}

#[test]
fn a_cluster_with_data_does_not_start_with_a_setting_that_shortens_a_lifetime() {
    let (dir, program) = (tempfile::tempdir().unwrap(), std::path::Path::new(PROGRAM));
    Client(Cluster::up(program, dir.path(), &[]).address).ok("PUT /pads/idle/hello {}");
    let refused = up_command(program, dir.path(), &["idle=1".into()]).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("BECALM_ACCEPT_EXPIRY=idle=1"), "{said}");
    let cluster = Cluster::up(program, dir.path(), &["idle=3600".into()]);
    assert_eq!(Client(cluster.address).ok("GET /pads/idle")[0], "hello");
}

#[test]
fn explain_says_what_is_kept_for_how_long() {
    let plan = becalm("explain", &[]).unwrap();
    let plan = Vec::from_iter(plan.split_whitespace()).join(" ");
    for line in [
        "notes: a sealed key's record expires after 7 years; a tombstone stays",
        "notes: an idle key expires after idle seconds without a change, as Desk agrees",
        "each answer of `file` (line 20) expires after 90 days",
    ] {
        assert!(plan.contains(line), "`{line}` is not in {plan}");
    }
    assert!(!plan.contains("the answer of each"), "no answer stays for ever");
    becalm("fmt", &["--check"]).unwrap();
}
