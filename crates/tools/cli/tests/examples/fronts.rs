//! A cluster with several Raft groups in each shard, whose replicas serve HTTP themselves.

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use serde_json::{Value, json};

use crate::fleet::{Fleet, MACHINES, printed};
use crate::intruders::exchange;
use crate::operations::{send, under_load_on, wait_for};

/// Enough keys that every group has some.
const DESKS: usize = 40;

fn running() -> Fleet {
    let fleet = Fleet::plan_fronts();
    fleet.launch();
    fleet
}

fn await_one_group_each(fleet: &Fleet) {
    wait_for(|| (fleet.status()["shards"][0]["leaders"] == json!(["desk-1", "desk-2", "desk-3"])).then_some(()));
}

#[test]
fn each_front_leads_a_group_and_takes_any_request() {
    let fleet = running();
    await_one_group_each(&fleet);
    let leaders = "desk-1 (group 0), desk-2 (group 1), desk-3 (group 2)";
    wait_for(|| fleet.ok("status . --wait 60").contains(leaders).then_some(()));
    for machine in MACHINES {
        let metrics = wait_for(|| Some(fleet.metrics(machine)).filter(|it| it.contains("becalm_groups_led 1\n")));
        assert!(metrics.contains("becalm_groups 3\n"), "{metrics}");
        let client = fleet.client(machine);
        assert!(client.ok("GET /openapi.json")["paths"].is_object());
        for desk in 0..DESKS {
            client.ok(&format!(r#"PUT /desks/d{desk}/tickets {{"count": 2}}"#));
            assert_eq!(client.ok(&format!(r#"POST /desks/d{desk}/draws {{"id": {machine}}}"#)), machine <= 2);
        }
    }
}

#[test]
fn each_front_in_turn_is_replaced_by_an_empty_one() {
    under_load_on(running(), |fleet, machine| {
        fs::remove_dir_all(fleet.path(&format!("m{machine}"))).unwrap();
        fleet.prepare(machine);
    });
}

#[test]
fn the_workflows_of_every_group_are_listed_cancelled_and_resolved() {
    let fleet = running();
    await_one_group_each(&fleet);
    let queue = |desk: usize| format!(r#"POST /desks/d{desk}/queue {{"id": 1}}"#);
    let invite = |guest: usize| format!("PUT /invitations/g{guest} {{}}");
    std::thread::scope(|scope| {
        for request in (0..DESKS).map(queue).chain((0..DESKS / 4).map(invite)) {
            let client = fleet.client(1);
            scope.spawn(move || client.assert_waits(&request));
        }
    });
    let is_settled = |it: &Value| it["may_be_cancelled"] == true || it["stuck_call"].is_object();
    // A sync that takes half a second moves a lead for a while, so each front is not always one group's leader.
    let settled = || wait_for(|| Some(fleet.workflows()).filter(|all| all.iter().all(is_settled)));
    let calling: Vec<_> = wait_for(|| {
        let all = Some(settled()).filter(|all| all.len() == DESKS + DESKS / 4)?;
        let (calling, waiting): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it["waits_for"] == "call");
        (BTreeSet::from_iter(waiting.iter().map(|it| it["node"].as_str())).len() == MACHINES.len()).then_some(calling)
    });

    let waiting = settled().into_iter().filter(|it| calling.iter().all(|call| call["key"] != it["key"]));
    fleet.ok(&format!("cancel . desk-1 {}", Vec::from_iter(waiting.map(|it| it["workflow"].to_string())).join(" ")));
    (0..DESKS).for_each(|desk| assert_eq!(fleet.client(2).send(&queue(desk)).1["code"], "cancelled"));
    for call in &calling {
        let key = call["stuck_call"]["idempotency_key"].as_str().unwrap();
        fleet.resolves(&format!(r#"resolve . {key} --status 200 --body {{"id":"by-hand"}}"#));
    }
    (0..DESKS / 4).for_each(|guest| assert_eq!(send(&fleet, &invite(guest)), json!({"id": "by-hand"})));
}

#[test]
fn a_list_of_workflows_waits_five_seconds_for_a_lead_that_is_moving() {
    let fleet = running();
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            for machine in MACHINES {
                fleet.stop(machine);
                assert!(fleet.start(machine).status.success());
                await_one_group_each(&fleet);
            }
        });
        while !restarts.is_finished() {
            let (began, output) = (Instant::now(), fleet.becalm("workflows ."));
            assert!(output.status.success() || began.elapsed().as_secs() >= 5, "{}", printed(&output));
        }
    });
    assert!(fleet.workflows().is_empty());
}

#[test]
fn every_group_is_recovered_from_the_last_front() {
    let fleet = running();
    let draw = |desk: usize, id: usize| send(&fleet, &format!(r#"POST /desks/d{desk}/draws {{"id": {id}}}"#));
    // With the second away, the third must have whatever is acknowledged.
    fleet.stop(2);
    for desk in 0..DESKS {
        send(&fleet, &format!(r#"PUT /desks/d{desk}/tickets {{"count": 1}}"#));
        assert_eq!(draw(desk, 1), true);
        // A recovery loses an answer that its survivor does not know to be committed, which the next entry tells it.
        assert_eq!(draw(desk, 3), false);
    }
    fleet.stop(1);
    for machine in [1, 2] {
        fs::remove_dir_all(fleet.path(&format!("m{machine}"))).unwrap();
        fleet.start_prepared(machine);
    }
    wait_for(|| (fleet.status()["shards"][0]["recover_from"] == "desk-3").then_some(()));
    assert_eq!(["GET /healthz", "GET /desks/d0/notes"].map(|request| fleet.client(1).attempt(request).0), [503; 2]);
    fleet.ok("force-recover . desk-3 --accept-loss");
    fleet.resume();
    fleet.await_health();

    fleet.stop(3);
    (0..DESKS).for_each(|desk| assert_eq!([draw(desk, 2), draw(desk, 1)], [false, true]));
}

/// A status takes hundreds of times as long as an ordinary request, on the thread that serves the shard.
#[test]
fn anyone_may_ask_whether_a_front_is_ready_without_a_status_being_made() {
    let fleet = running();
    let statuses = || -> u64 {
        let metrics = fleet.metrics(1);
        metrics.lines().find_map(|line| line.strip_prefix("becalm_statuses_total ")).unwrap().parse().unwrap()
    };
    let before = statuses();
    for _ in 0..20 {
        fleet.client(1).attempt("GET /healthz");
        exchange(&fleet.admin(1), "GET /ready", "Host: localhost", "");
    }
    assert_eq!(statuses(), before + 1);
}

#[test]
fn another_number_of_groups_is_refused_by_name() {
    let fleet = running();
    let ours = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    fs::write(fleet.path("other.toml"), ours.replace("groups = 3", "groups = 2")).unwrap();
    fleet.stop(3);
    fleet.start_from("other.toml", 3);
    wait_for(|| fleet.log(3, "desk").contains("/data/desk-3 has `groups = 3`, not 2").then_some(()));

    fs::remove_dir_all(fleet.path("m3")).unwrap();
    fleet.prepare(3);
    fleet.start_from("other.toml", 3);
    wait_for(|| fleet.log(1, "desk").contains("`desk-3`, and has `groups = 2`, not 3").then_some(()));
    assert!(printed(&fleet.becalm("cluster . --machines machines --groups 9")).contains("1..=8"));
}

#[test]
fn kubernetes_sends_clients_to_the_fronts() {
    let fleet = Fleet::plan_fronts();
    fleet.ok("deploy kubernetes . --program . --image example/operated:1 --out out");
    let manifests = fs::read_to_string(fleet.path("out/manifests.yaml")).unwrap();
    // One is the Service's selector.
    assert_eq!(manifests.matches(r#"becalm/serves-http: "true""#).count(), 1 + MACHINES.len());
}
