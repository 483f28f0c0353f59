//! What docs/operations/ promises.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::client::TOKEN;
use crate::fleet::{Fleet, MACHINES, MAIL_KEY, printed};

const TICKETS: u64 = 1_000_000;
const CLIENTS: u64 = 4;

#[track_caller]
pub fn wait_for<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Tries one gateway after another until the answer is definite, and it must be a success.
pub fn send(fleet: &Fleet, request: &str) -> Value {
    let mut gateways = MACHINES.into_iter().cycle().skip(request.bytes().map(usize::from).sum::<usize>() % 3);
    let mut attempt = || fleet.client(gateways.next().unwrap()).attempt(request);
    let (status, body) = wait_for(|| Some(attempt()).filter(|(status, _)| !matches!(status, 503 | 504)));
    assert_eq!(status, 200, "{request}: {body}");
    body
}

/// Ends the load even if the test fails.
struct Raise<'a>(&'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

fn under_load(upkeep: impl Fn(&Fleet, usize)) {
    under_load_on(Fleet::running(), upkeep);
}

/// Does `upkeep` to each machine in turn while clients write, and then finds every write there exactly once.
pub fn under_load_on(fleet: Fleet, upkeep: impl Fn(&Fleet, usize)) {
    let (next, drawn, done) = (AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false));
    send(&fleet, &format!(r#"PUT /desks/front/tickets {{"count": {TICKETS}}}"#));
    let client = || {
        while !done.load(SeqCst) {
            let number = next.fetch_add(1, SeqCst);
            send(&fleet, &format!(r#"POST /desks/d{}/notes {{"number": {number}}}"#, number / 100));
            let won = send(&fleet, &format!(r#"POST /desks/front/draws {{"id": {number}}}"#)) == true;
            drawn.fetch_add(won.into(), SeqCst);
        }
    };
    let progress = || {
        let before = drawn.load(SeqCst);
        wait_for(|| (drawn.load(SeqCst) > before + 5 * CLIENTS).then_some(()));
    };
    std::thread::scope(|scope| {
        let _stop = Raise(&done);
        (0..CLIENTS).for_each(|_| drop(scope.spawn(client)));
        for machine in MACHINES {
            progress();
            fleet.stop(machine);
            progress();
            upkeep(&fleet, machine);
            assert!(fleet.start(machine).status.success());
            fleet.await_health();
        }
        progress();
    });

    let numbers: Vec<_> = (0..next.into_inner()).collect();
    for (desk, expected) in numbers.chunks(100).enumerate() {
        assert_eq!(send(&fleet, &format!("GET /desks/d{desk}/notes")), json!(expected));
    }
    fleet.client(1).eventually("GET /desks/front/tickets", json!(TICKETS - drawn.into_inner()));
}

#[test]
fn a_rolling_restart_fails_no_client_that_retries() {
    under_load(|fleet, machine| {
        let status = fleet.status();
        let down = status["nodes"].as_array().unwrap().iter().filter(|node| node["state"] == "down");
        let down: Vec<_> = down.map(|node| node["name"].as_str().unwrap()).collect();
        assert_eq!(down, [format!("desk-{machine}"), format!("gateway-{machine}")]);
        assert_eq!(status["healthy"], false);
    });
}

/// In the end, no disk is one that the cluster began with.
#[test]
fn each_machine_in_turn_is_replaced_by_an_empty_one() {
    under_load(|fleet, machine| {
        fs::remove_dir_all(fleet.path(&format!("m{machine}"))).unwrap();
        fleet.prepare(machine);
    });
}

#[test]
fn a_shard_that_lost_two_machines_is_recovered_from_the_third() {
    let fleet = Fleet::running();
    send(&fleet, r#"PUT /desks/front/tickets {"count": 3}"#);
    assert_eq!(send(&fleet, r#"POST /desks/front/draws {"id": 1}"#), true);
    assert!(fleet.fails("force-recover . desk-3 --accept-loss").contains("is not in a shard that has stalled"));
    // With the second away, the third must have whatever is acknowledged.
    fleet.stop(2);
    assert_eq!(send(&fleet, r#"POST /desks/front/draws {"id": 2}"#), true);
    // A recovery loses an answer that its survivor does not know to be committed, which the next entry tells it.
    assert_eq!(send(&fleet, r#"POST /desks/empty/draws {"id": 1}"#), false);
    fleet.stop(1);
    for machine in [1, 2] {
        fs::remove_dir_all(fleet.path(&format!("m{machine}"))).unwrap();
        fleet.start_prepared(machine);
    }
    wait_for(|| (fleet.status()["shards"][0]["recover_from"] == "desk-3").then_some(()));
    fleet.fails("force-recover . desk-3");
    assert!(fleet.fails("force-recover . desk-1 --accept-loss").contains("recover from `desk-3`"));
    fleet.ok("force-recover . desk-3 --accept-loss");
    fleet.resume();
    fleet.await_health();

    fleet.stop(3);
    let draws = [1, 2, 3, 4].map(|id| send(&fleet, &format!(r#"POST /desks/front/draws {{"id": {id}}}"#)));
    assert_eq!(draws, [true, true, true, false]);
}

#[test]
fn hubs_carry_the_traffic_and_are_not_needed() {
    let fleet = Fleet::plan_with("--nodes hub=3");
    // Hubs carry only what leaves a cell, so each gateway gets a machine of its own, at the same address.
    let mut file =
        becalm_cluster::Cluster::parse(&std::fs::read_to_string(fleet.path("cluster.toml")).unwrap()).unwrap();
    for gateway in file.nodes.iter_mut().filter(|node| node.is_gateway()) {
        let host = file.machines.iter().find(|machine| machine.name == gateway.machine).unwrap().clone();
        gateway.machine = gateway.name.clone();
        file.machines.push(becalm_cluster::Machine { name: gateway.name.clone(), ..host });
    }
    std::fs::write(fleet.path("cluster.toml"), file.to_toml()).unwrap();
    let (mut notes, total) = (0..1000, |name: &str| fleet.status()["totals"]["counters"][name].as_u64().unwrap());
    // How many packets the hubs forwarded for one more write, and how many went around them.
    let mut write = || {
        let counts = || ["peer_packets_forwarded", "peer_packets_direct_fallback"].map(total);
        let before = counts();
        send(&fleet, &format!(r#"POST /desks/front/notes {{"number": {}}}"#, notes.next().unwrap()));
        let after = counts();
        (after[0] - before[0], after[1] - before[1])
    };
    fleet.launch();
    wait_for(|| matches!(write(), (1.., 0)).then_some(()));
    MACHINES.into_iter().for_each(|n| drop(fleet.ok(&format!("stop --dir m{n} --node hub-{n}"))));
    assert!(matches!(write(), (0, 1..)));
    fleet.start_all();
    fleet.await_health();
    wait_for(|| matches!(write(), (1.., 0)).then_some(()));

    fleet.ok("deploy systemd . --out out");
    fleet.ok("deploy kubernetes . --program . --image example/operated:1 --out out");
    let manifests = fs::read_to_string(fleet.path("out/manifests.yaml")).unwrap();
    assert!(manifests.contains(r#"["gateway","--cluster","/etc/becalm/cluster.toml","--name","hub-1"]"#));
}

#[test]
fn strangers_are_refused_with_a_reason() {
    let fleet = Fleet::running();
    let ours = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    let logged = |machine, words: &str| wait_for(|| fleet.log(machine, "desk").contains(words).then_some(()));

    // Another cluster's node, on our data folder.
    fs::write(fleet.path("renamed.toml"), ours.replacen("name = \"", "name = \"other-", 1)).unwrap();
    fleet.stop(3);
    fleet.start_from("renamed.toml", 3);
    logged(3, "/data/desk-3 belongs to the cluster `program-");

    // The same, on a folder of its own. It has our certificates.
    fleet.stop(3);
    fs::rename(fleet.path("m3"), fleet.path("kept")).unwrap();
    fleet.prepare(3);
    fleet.start_from("renamed.toml", 3);
    logged(1, "refused a peer that calls itself `desk-3`, and belongs to the cluster `other-program-");

    // It has our cluster file, but certificates from another authority.
    fleet.stop(3);
    fs::remove_dir_all(fleet.path("m3")).unwrap();
    fleet.prepare(3);
    fs::write(fleet.path("forged.toml"), ours.replace("\"certificates\"", "\"forged\"")).unwrap();
    fleet.ok("certs forged.toml");
    fleet.start_from("forged.toml", 3);
    logged(1, "refused a peer that failed at TLS");
    let forgers_view = || serde_json::from_slice::<Value>(&fleet.becalm("status forged.toml --json").stdout).unwrap();
    wait_for(|| (forgers_view()["nodes"][2]["state"] == "catching_up").then_some(()));
    assert!(fleet.status()["nodes"][2]["error"].as_str().unwrap().contains("invalid peer certificate"));
}

#[test]
fn a_stuck_call_is_shown_and_resolved_and_no_secret_is() {
    let fleet = Fleet::running();
    send(&fleet, r#"PUT /desks/front/tickets {"count": 1}"#);
    std::thread::scope(|scope| {
        let receipt = scope.spawn(|| send(&fleet, "PUT /invitations/ann {}"));
        let key = wait_for(|| Some(fleet.status()["stuck_calls"][0]["idempotency_key"].as_str()?.to_owned()));
        assert!(printed(&fleet.becalm("status .")).contains(&format!("{key} at desk-")));
        assert!(!fleet.becalm("status .").status.success());
        let metrics = MACHINES.map(|machine| fleet.metrics(machine));
        assert!(metrics.concat().contains("becalm_stuck_calls 1\n"));
        assert_no_secret_shows(&fleet);

        let unfitting = fleet.becalm(&format!("resolve . {key} --status 500 --body {{}}"));
        assert!(!unfitting.status.success() && printed(&unfitting).contains("still stuck"));
        assert!(printed(&fleet.becalm("status .")).contains("its last attempt at `mail` got no response"));
        let halted = fleet.ok(&format!("resolve . {key} --halt"));
        assert!(halted.contains(r#"Its body: {"to":"ann"}"#) && !halted.contains("is over"), "{halted}");
        wait_for(|| fleet.ok(&format!("resolve . {key} --halt")).contains("quiet time is over").then_some(()));
        fleet.resolves(&format!(r#"resolve . {key} --status 200 --body {{"id":"by-hand"}}"#));
        assert_eq!(receipt.join().unwrap(), json!({"id": "by-hand"}));
    });
    fleet.await_health();
    assert_no_secret_shows(&fleet);
}

#[test]
fn workflows_are_listed_and_only_those_that_made_no_call_can_be_cancelled() {
    // More than one page of the list.
    const WAITING: usize = 300;
    let fleet = Fleet::running();
    let queue = |id: usize| format!(r#"POST /desks/front/queue {{"id": {id}}}"#);
    std::thread::scope(|scope| {
        for request in (0..WAITING).map(queue).chain(["PUT /invitations/ann {}".into()]) {
            let client = fleet.client(1);
            scope.spawn(move || client.assert_waits(&request));
        }
    });
    let listed = wait_for(|| {
        Some(fleet.workflows())
            .filter(|all| all.len() == WAITING + 1 && all.iter().all(|it| it["waits_for"] != "shard"))
    });
    let (calling, waiting): (Vec<_>, Vec<_>) = listed.iter().partition(|it| it["waits_for"] == "call");
    assert!(calling.len() == 1 && calling[0]["key"] == "ann" && waiting.iter().all(|it| it["key"] == "front"));
    assert!(fleet.ok("workflows .").contains("\tdata\t0\t-\ttrue\t-\t0\t\"front\"\t-\t-\n"));

    let first = &waiting.iter().find(|it| it["identity"] == "08").unwrap()["workflow"];
    let refusal = fleet.becalm(&format!("cancel . desk-1 {first} {}", calling[0]["workflow"]));
    assert!(!refusal.status.success() && printed(&refusal).contains("has made an external call"));
    assert_eq!(fleet.workflows().len(), WAITING + 1);
    fleet.ok(&format!("cancel . desk-1 {first}"));

    // The verdict outlasts its leader, and the data that would have ended the wait.
    let leader = MACHINES.into_iter().find(|machine| listed[0]["node"] == format!("desk-{machine}")).unwrap();
    fleet.stop(leader);
    send(&fleet, "PUT /desks/front/open {}");
    let (status, body) = fleet.client(leader % 3 + 1).send(&queue(0));
    assert_eq!((status, &body["code"]), (409, &json!("cancelled")));
    assert_eq!(send(&fleet, &queue(1)), 1);

    fleet.stop(leader % 3 + 1);
    wait_for(|| printed(&fleet.becalm("workflows .")).contains("no leader answers for desk-1").then_some(()));
}

#[test]
fn a_cancellation_names_the_replica_that_it_waits_for() {
    let fleet = Fleet::running();
    let queue = r#"POST /desks/front/queue {"id": 0}"#;
    fleet.client(1).assert_waits(queue);
    let listed = || serde_json::from_slice::<Value>(&fleet.becalm("workflows . --json").stdout).ok();
    let workflow = wait_for(|| listed().filter(|it| it["may_be_cancelled"] == true));
    fleet.stop(3);
    wait_for(|| listed().filter(|it| it["node"] != "desk-3" && it["may_be_cancelled"] == true));
    let command = format!("cancel . desk-1 {}", workflow["workflow"]);
    assert!(fleet.fails(&command).contains("It waits for `desk-3`"));

    fleet.start_prepared(3);
    // The command must be repeated if the lead has moved meanwhile.
    wait_for(|| (fleet.becalm(&command).status.success() || fleet.status()["healthy"] == true).then_some(()));
    assert_eq!(fleet.client(1).send(queue).1["code"], "cancelled");
}

/// Each decision waits for a replica that is away, while its leader is killed.
#[test]
fn a_cancel_and_a_resolve_outlast_their_leader() {
    let fleet = &Fleet::running();
    send(fleet, r#"PUT /desks/front/tickets {"count": 1}"#);
    let [queue, invitation] = [r#"POST /desks/front/queue {"id": 0}"#, "PUT /invitations/ann {}"];
    [queue, invitation].into_iter().for_each(|request| fleet.client(1).assert_waits(request));
    let key = wait_for(|| Some(fleet.status()["stuck_calls"][0]["idempotency_key"].as_str()?.to_owned()));
    wait_for(|| fleet.ok(&format!("resolve . {key} --halt")).contains("quiet time is over").then_some(()));
    for is_a_call in [false, true] {
        let listed = || {
            let listing = String::from_utf8(fleet.becalm("workflows . --json").stdout).unwrap();
            listing.lines().flat_map(serde_json::from_str::<Value>).find(|it| (it["waits_for"] == "call") == is_a_call)
        };
        let leader_of = |row: Value| MACHINES.into_iter().find(|it| row["node"] == format!("desk-{it}")).unwrap();
        fleet.ok("status . --ready --wait 60");
        let command = match is_a_call {
            true => format!(r#"resolve . {key} --status 200 --body {{"id":"by-hand"}}"#),
            false => format!("cancel . desk-1 {}", wait_for(listed)["workflow"]),
        };
        let away = leader_of(wait_for(listed)) % 3 + 1;
        fleet.stop(away);
        let mut becalm = std::process::Command::new(env!("CARGO_BIN_EXE_becalm"));
        let mut deciding = becalm.args(command.split(' ')).current_dir(fleet.path("")).spawn().unwrap();
        let leader = leader_of(wait_for(|| listed().filter(|it| it["decision_waits_for"].is_array())));
        // The command is paused meanwhile, so that it has its next look however slowly the nodes start.
        crate::cluster::signal("STOP", deciding.id());
        fleet.stop(leader);
        let are_started = [leader, away].map(|machine| fleet.start(machine).status.success());
        let is_ready = fleet.becalm("status . --ready --wait 60").status.success();
        crate::cluster::signal("CONT", deciding.id());
        assert!(deciding.wait().unwrap().success() && is_ready && are_started == [true; 2], "{command}");
    }
    assert_eq!(fleet.client(1).send(queue).1["code"], "cancelled");
    assert_eq!(send(fleet, invitation)["id"], "by-hand");
}

/// Both commands wait for a replica that is away, and only one answer can count.
#[test]
fn a_resolve_succeeds_only_if_its_own_answer_counted() {
    let fleet = Fleet::running();
    send(&fleet, r#"PUT /desks/front/tickets {"count": 1}"#);
    let invitation = "PUT /invitations/ann {}";
    fleet.client(1).assert_waits(invitation);
    let stuck_key = || Some(fleet.status()["stuck_calls"][0]["idempotency_key"].as_str()?.to_owned());
    let key = wait_for(stuck_key);
    wait_for(|| fleet.ok(&format!("resolve . {key} --halt")).contains("quiet time is over").then_some(()));
    fleet.stop(3);
    let resolve =
        |id| fleet.becalm(&format!(r#"resolve . {key} --status 200 --body {{"id":"{id}"}}"#)).status.success();
    let succeeded = std::thread::scope(|scope| {
        let commands = ["one", "two"].map(|id| scope.spawn(move || resolve(id).then_some(id)));
        std::thread::sleep(Duration::from_secs(1));
        fleet.start_prepared(3);
        commands.map(|command| command.join().unwrap())
    });
    // Both are lost if the lead has moved meanwhile.
    wait_for(|| (resolve("three") || fleet.status()["healthy"] == true).then_some(()));
    let receipt = send(&fleet, invitation);
    succeeded.into_iter().flatten().for_each(|id| assert_eq!(receipt["id"], id));
}

#[test]
fn commands_that_run_at_once_do_not_refuse_one_another() {
    let fleet = &Fleet::running();
    let desks = 0..64;
    std::thread::scope(|scope| {
        for desk in desks.clone() {
            scope.spawn(move || fleet.client(1).assert_waits(&format!(r#"POST /desks/d{desk}/queue {{"id": 1}}"#)));
        }
    });
    let are_waiting = |all: &Vec<Value>| all.iter().filter(|it| it["may_be_cancelled"] == true).count() == desks.len();
    let listed = wait_for(|| Some(fleet.workflows()).filter(are_waiting));
    std::thread::scope(|scope| {
        for row in &listed {
            scope.spawn(move || {
                let said = printed(&fleet.becalm(&format!("cancel . desk-1 {}", row["workflow"])));
                assert!(!said.contains("admin_key") && !said.contains("challenge"), "{said}");
            });
        }
    });
}

fn assert_no_secret_shows(fleet: &Fleet) {
    let read = |name: &str| fs::read_to_string(fleet.path(name)).unwrap();
    let mut shown = vec![read("cluster.toml"), printed(&fleet.becalm("status .")), fleet.status().to_string()];
    for machine in MACHINES {
        for role in ["desk", "gateway"] {
            let pid = read(&format!("m{machine}/pids/{role}-{machine}"));
            shown.extend([fleet.log(machine, role), read(&format!("/proc/{}/cmdline", pid.trim()))]);
        }
        let metrics = fleet.metrics(machine);
        for text in [metrics, fleet.signed_status(machine)] {
            assert!(text.contains("packets_sent"), "{text}");
            shown.push(text);
        }
    }
    let secrets = secrets(fleet);
    shown.iter().for_each(|text| assert!(!secrets.iter().any(|secret| text.contains(secret)), "{text}"));
}

/// The program's, and the cluster's own.
fn secrets(fleet: &Fleet) -> Vec<String> {
    let own = fs::read_to_string(fleet.path("cluster.secrets")).unwrap();
    let values = own.lines().map(|line| line.split_once(" = ").unwrap().1.trim_matches('"'));
    values.chain([TOKEN, MAIL_KEY]).map(String::from).collect()
}

#[test]
fn deploy_writes_every_node_and_no_secret() {
    let fleet = Fleet::plan();
    fleet.ok("deploy systemd . --out out");
    fleet.ok("deploy kubernetes . --program . --image example/operated:1 --out out");
    let files = glob::glob(&format!("{}/**/*", glob::Pattern::escape(fleet.path("out").to_str().unwrap()))).unwrap();
    let text: String = files.filter_map(|path| fs::read_to_string(path.unwrap()).ok()).collect();
    for (words, times) in [
        ("ExecStart=", 6),
        ("kind: StatefulSet", 6),
        ("--anchor", 12),
        ("generic tls-", 6),
        ("becalm prepare", 3),
        (r#"["becalm","prepare","#, 3),
        ("becalm init", 0),
        (r#""init""#, 0),
    ] {
        assert_eq!(text.matches(words).count(), times, "{words}");
    }
    assert!(text.contains("--from-file=cluster.secrets="));
    assert!(
        !secrets(&fleet)
            .iter()
            .map(String::as_str)
            .chain(["PRIVATE KEY", "ca.key"])
            .any(|secret| text.contains(secret))
    );
}
