//! What `becalm up` itself promises.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::tempdir;

use crate::client::{Client, TOKEN};
use crate::cluster::{Cluster, signal, up_command};
use crate::service::example;

/// Says yes to every payment.
const PROVIDER: &str = r#"
import http.server, sys
class Provider(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        body = b'{"id": "pi_1", "status": "succeeded"}'
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
host, port = sys.argv[1].split(":")
http.server.ThreadingHTTPServer((host, int(port)), Provider).serve_forever()
"#;

/// Quillmart in a folder of its own, with a stand-in that needs no compiling.
fn copy_quillmart(folder: &Path, name: &str, edit: impl Fn(String) -> String) {
    let read = |file| fs::read_to_string(example("quillmart").join(file)).unwrap();
    let demo = read("becalm.toml");
    let (before, command) = demo.split_once("command = [").unwrap();
    let (_, after) = command.split_once(']').unwrap();
    let demo = format!(r#"{before}command = ["python3", "provider.py", "{{address}}"]{after}"#);
    fs::write(folder.join("becalm.toml"), demo).unwrap();
    fs::write(folder.join("provider.py"), PROVIDER).unwrap();
    fs::write(folder.join(name), edit(read("quillmart.calm"))).unwrap();
}

/// Two pens, which the seeds priced at 150 cents.
fn buy(cluster: &Cluster, cart: &str) -> Value {
    let client = Client(cluster.address);
    client.ok(&format!(r#"POST /carts/{cart}/lines {{"id": "a", "sku": "pen-blue", "qty": 2}}"#));
    let attempt =
        |id| client.ok(&format!(r#"POST /carts/{cart}/checkouts {{"id": "k{id}", "payment_method": "visa"}}"#));
    (0..20).map(attempt).find(|answer| answer["reason"] != "unavailable").unwrap()
}

#[test]
fn an_edited_rule_changes_the_answer_and_keeps_the_data() {
    let (folder, dir) = (tempdir().unwrap(), tempdir().unwrap());
    copy_quillmart(folder.path(), "edited.calm", |text| text);
    let mut cluster = Cluster::up(folder.path(), dir.path(), &[]);
    let token = |cluster: &Cluster| {
        let file = cluster.announcement.lines().find_map(|line| line.split_once("admin_token: in ")).unwrap().1;
        fs::read_to_string(file).unwrap()
    };
    let (order, first_token) = (buy(&cluster, "before"), token(&cluster));
    assert_eq!(order["total_cents"], 300);
    assert!(cluster.stop("INT").success());

    let discount = "|> let discount = full_price / 10\n  |> let total_cents = full_price - discount\n  |> call charge(";
    copy_quillmart(folder.path(), "edited.calm", |text| {
        text.replace("let total_cents =", "let full_price =").replace("|> call charge(", discount)
    });
    let mut cluster = Cluster::up(folder.path(), dir.path(), &[]);
    assert_eq!(buy(&cluster, "after")["total_cents"], 270);
    assert_eq!(buy(&cluster, "before"), order);
    Client(cluster.address).eventually("GET /items/pen-blue", json!({"price_cents": 150, "available": 96}));
    assert_eq!(token(&cluster), first_token);
    cluster.stop("TERM");

    copy_quillmart(folder.path(), "edited.calm", |text| text.replace("units", "on_hand"));
    let refusal = up_command(folder.path(), dir.path(), &[]).output().unwrap();
    assert!(!refusal.status.success());
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("state `units` is gone, but its data is not"));
}

#[test]
fn nodes_are_listed_can_be_restarted_by_hand_and_die_with_the_launcher() {
    let dir = tempdir().unwrap();
    let mut cluster = Cluster::up(&example("seats"), dir.path(), &[format!("admin_token={TOKEN}")]);
    let listing = fs::read_to_string(dir.path().join("cluster.json")).unwrap();
    assert!(!listing.contains(TOKEN) && !cluster.announcement.contains(TOKEN));
    if cfg!(target_os = "linux") {
        let addresses: BTreeSet<_> = cluster.nodes.iter().map(|node| node["address"].as_str()).collect();
        assert_eq!(addresses.len(), cluster.nodes.len());
    }

    let node = cluster.nodes[0].clone();
    assert!(signal("KILL", &node["pid"]));
    wait_until(|| !signal("0", &node["pid"]));
    let argv: Vec<_> = node["argv"].as_array().unwrap().iter().map(|arg| arg.as_str().unwrap()).collect();
    let mut by_hand = Command::new(argv[0]).args(&argv[1..]).env_clear().current_dir("/").spawn().unwrap();
    wait_until(|| listens(&node));
    by_hand.kill().and_then(|()| by_hand.wait()).unwrap();

    cluster.stop("KILL");
    wait_until(|| !cluster.nodes.iter().any(listens));
}

#[test]
fn only_the_first_start_makes_data_folders_even_if_it_is_interrupted() {
    let (dir, settings) = (tempdir().unwrap(), [format!("admin_token={TOKEN}")]);
    let mut first = up_command(&example("seats"), dir.path(), &settings).spawn().unwrap();
    while !dir.path().join("cluster.json").exists() {
        assert!(first.try_wait().unwrap().is_none());
        std::thread::sleep(Duration::from_millis(1));
    }
    first.kill().and_then(|()| first.wait()).unwrap();
    let mut cluster = Cluster::up(&example("seats"), dir.path(), &settings);
    cluster.stop("TERM");

    let (data, volume) = (dir.path().join("data"), dir.path().join("volume"));
    fs::rename(&data, &volume).unwrap();
    let refusal = up_command(&example("seats"), dir.path(), &settings).output().unwrap();
    assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("mount it"));
    assert_eq!(data.read_dir().unwrap().count(), 0);
    fs::rename(&volume, &data).unwrap();
    Cluster::up(&example("seats"), dir.path(), &settings);
}

#[test]
fn the_removal_of_a_role_is_refused_and_can_be_undone() {
    let (folder, dir) = (tempdir().unwrap(), tempdir().unwrap());
    let write = |roles: &[&str]| {
        let role = r#"
            role ROLE by key: Text, replicas 3
            state words_NAME at ROLE: Set<Text>
            request put_NAME(key: Text, word: Text) = POST "/NAME/{key}"
            request get_NAME(key: Text) = GET "/NAME/{key}"
            put_NAME |> merge word into words_NAME[key] |> reply {}
            get_NAME |> read words_NAME[key] as words |> reply so far { words }"#;
        let text: String =
            roles.iter().map(|it| role.replace("ROLE", it).replace("NAME", &it.to_lowercase())).collect();
        fs::write(folder.path().join("sides.calm"), text).unwrap();
    };
    write(&["Left", "Right"]);
    let mut cluster = Cluster::up(folder.path(), dir.path(), &[]);
    Client(cluster.address).eventually(r#"POST /right/k {"word": "kept"}"#, json!({}));
    cluster.stop("TERM");

    write(&["Left"]);
    let refusal = up_command(folder.path(), dir.path(), &[]).output().unwrap();
    assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("role `Right` is gone"));
    write(&["Left", "Right"]);
    let cluster = Cluster::up(folder.path(), dir.path(), &[]);
    Client(cluster.address).eventually("GET /right/k", json!({"words": ["kept"]}));
}

#[test]
fn identities_of_two_types_are_two_deliveries_even_if_their_bytes_are_alike() {
    let folder = tempdir().unwrap();
    let program = r#"
        role Jar by jar: Text, replicas 3
        state coins at Jar: Counter
        request twice(jar: Text, id: Text) = POST "/jars/{jar}/{id}"
        twice |> merge 1 into coins[jar] by id |> merge 1 into coins[jar] by { id }
          |> read coins[jar] as total |> reply so far total"#;
    fs::write(folder.path().join("jars.calm"), program).unwrap();
    let cluster = Cluster::up(folder.path(), &folder.path().join("cluster"), &[]);
    assert_eq!(Client(cluster.address).ok("POST /jars/j/a"), 2);
}

#[test]
fn mistakes_are_found_before_the_build() {
    let check = |args: &[&str], expected: &str| {
        let dir = tempdir().unwrap();
        let output = up_command(&example("quillmart"), dir.path(), &[]).args(args).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && errors.contains(expected) && !errors.contains("Building"), "{errors}");
    };
    check(&["--nodes", "cart=4"], "keeps 3 replicas");
    check(&["--nodes", "shelf=3"], "the roles are cart, checkout+stock, gateway");
    check(&["--set", "colour=red"], "no setting `colour`");
    check(&["--set", "payments_url=http://127.0.0.1:1"], "--set-file payments_key=");
}

fn listens(node: &Value) -> bool {
    TcpStream::connect(node["admin"].as_str().unwrap().trim_start_matches("http://")).is_ok()
}

#[track_caller]
fn wait_until(done: impl Fn() -> bool) {
    let started = Instant::now();
    while !done() {
        assert!(started.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_folder_keeps_its_groups_and_its_fronts_until_told_otherwise() {
    let (program, dir) = (example("poll"), tempdir().unwrap());
    let has_fronts = |options| Cluster::up_with(&program, dir.path(), &[], options).announcement.contains("(fronts)");
    assert_eq!([&["--fronts", "--groups=2"][..], &[], &["--fronts=none"]].map(has_fronts), [true, true, false]);
    for (option, words) in [("--groups=3", "2 groups a shard, and not 3"), ("--fronts=nobody", "no role `nobody`")] {
        let said = up_command(&program, dir.path(), &[]).arg(option).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&said).contains(words), "{option}");
    }
}

#[test]
fn a_folder_that_has_lost_its_secrets_gets_no_new_seed() {
    let (program, dir) = (example("poll"), tempdir().unwrap());
    drop(Cluster::up_with(&program, dir.path(), &[], &[]));
    let secrets = dir.path().join("cluster.secrets");
    std::fs::remove_file(&secrets).unwrap();
    let said = String::from_utf8(up_command(&program, dir.path(), &[]).output().unwrap().stderr).unwrap();
    assert!(!secrets.exists() && said.contains("cluster.secrets is missing"), "{said}");
}

#[test]
fn the_latest_copy_of_a_stopped_folder_is_served_and_an_old_one_is_held_until_it_is_reconciled() {
    let (root, settings) = (tempdir().unwrap(), [format!("admin_token={TOKEN}")]);
    let dir = |name: &str| root.path().join(name);
    let up = |name: &str, options: &[&str]| Cluster::up_with(&example("seats"), &dir(name), &settings, options);
    let copy = |from, to| assert!(Command::new("cp").arg("-a").args([dir(from), dir(to)]).status().unwrap().success());
    let book = |name: &str| format!(r#"PUT /bookings/{name} {{"seats": {{"box": 1}}}}"#);
    let mut cluster = up("first", &[]);
    Client(cluster.address).ok(r#"POST /sections/box/seats {"id": "a", "seats": 1}"#);
    assert!(cluster.stop("TERM").success());
    for name in ["moved", "backup", "believed"] {
        copy("first", name);
    }
    let mut cluster = up("moved", &[]);
    let booked = Client(cluster.address).ok(&book("ada"));
    assert!(cluster.stop("TERM").success());

    for name in ["first", "backup"] {
        // An `up` that serves never ends, so its output is not awaited.
        let mut old = up_command(&example("seats"), &dir(name), &settings).stderr(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(old.stderr.take().unwrap()).lines().next().unwrap().unwrap();
        old.kill().and_then(|()| old.wait()).unwrap();
        assert!(said.contains("is old"), "{said}");
    }
    for options in [&["--restored"][..], &[]] {
        let cluster = up("backup", options);
        assert_eq!(Client(cluster.address).attempt(&book("bob")).0, 503, "the only seat is sold twice");
    }
    let cluster = up("believed", &["--moved"]);
    assert_eq!(Client(cluster.address).ok(&book("ada")), booked);
}

#[test]
fn a_copy_that_lacks_most_of_a_shard_is_not_restored() {
    let (dir, settings) = (tempdir().unwrap(), [format!("admin_token={TOKEN}")]);
    let mut cluster = Cluster::up_with(&example("seats"), dir.path(), &settings, &["--nodes=booking=3"]);
    Client(cluster.address).ok(r#"POST /sections/box/seats {"id": "a", "seats": 1}"#);
    Client(cluster.address).ok(r#"PUT /bookings/ada {"seats": {"box": 1}}"#);
    let booked = Client(cluster.address).ok("GET /bookings/ada");
    assert!(cluster.stop("TERM").success());

    let path = |name: &str| dir.path().join(name);
    let anchors = || ["anchors/booking-1", "anchors/booking-3"].map(|name| fs::read(path(name)).unwrap());
    let before = anchors();
    fs::rename(path("data/booking-1"), path("unmounted")).unwrap();
    fs::remove_dir_all(path("data/booking-2")).unwrap();
    fs::create_dir(path("data/booking-2")).unwrap();
    // An `up` that serves never ends, so its output is not awaited.
    let mut command = up_command(&example("seats"), dir.path(), &settings);
    let mut up = command.arg("--restored").stderr(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(up.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    up.kill().and_then(|()| up.wait()).unwrap();
    assert!(said.contains("data/booking-1") && said.contains("data/booking-2"), "{said}");
    assert!(anchors() == before && !path("data/booking-1").exists(), "the refusal has changed the folder");

    fs::rename(path("unmounted"), path("data/booking-1")).unwrap();
    let cluster = Cluster::up_with(&example("seats"), dir.path(), &settings, &["--restored"]);
    assert_eq!(Client(cluster.address).ok("GET /bookings/ada"), booked);
}
