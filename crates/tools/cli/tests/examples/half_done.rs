//! Requests that stop after they have changed something, and what docs/operations/workflows.md says to do about them.

use serde_json::{Value, json};

use crate::client::{Client, TOKEN};
use crate::fleet::{Fleet, PROGRAM};
use crate::operations::{send, wait_for};
use crate::service::Service;

const SUPPLY: &str = r#"PUT /desks/front/tickets {"count": 1}"#;
const PASS_ON: &str = r#"POST /desks/front/passes {"to": "back", "among": 0}"#;
const SHARE: &str = r#"POST /desks/front/shares {"among": 0}"#;

fn assert_neither_is_refused(client: &Client) {
    client.ok(SUPPLY);
    client.assert_waits(PASS_ON);
    wait_for(|| (client.ok("GET /desks/back/tickets") == 1).then_some(()));
    assert_eq!((client.attempt(PASS_ON).0, client.ok("GET /desks/front/tickets")), (504, json!(0)));
    let (status, body) = client.send(SHARE);
    assert_eq!((status, &body["code"]), (500, &json!("partly_done")));
}

#[test]
fn half_a_transfer_ends_only_when_its_effects_are_named_and_its_take_is_judged() {
    let fleet = Fleet::running();
    assert_neither_is_refused(&fleet.client(1));
    let errored = || serde_json::from_slice::<Value>(&fleet.becalm("workflows . --json").stdout).ok();
    let listed = wait_for(errored);
    let words = [r#"added 1 to tickets["back"]"#, r#"holds take 1: 1 of tickets["front"]"#];
    assert_eq!(listed["in_words"], json!(words));

    let (cancel, digest) =
        (format!("cancel . desk-1 {}", listed["workflow"]), listed["effects_digest"].as_str().unwrap());
    let refusal = fleet.fails(&cancel);
    assert!(words.iter().all(|line| refusal.contains(line)) && refusal.contains(digest), "{refusal}");
    assert!(fleet.fails(&format!("{cancel} --abandon 0123456789abcdef --commit 1")).contains("not the effects"));
    for verdicts in ["", " --commit 2", " --commit 1 --release 1", " --release 0"] {
        assert!(fleet.fails(&format!("{cancel} --abandon {digest}{verdicts}")).contains("exactly once"));
    }

    fleet.ok(&format!("{cancel} --abandon {digest} --commit 1"));
    let (status, body) = fleet.client(2).send(PASS_ON);
    assert_eq!((status, &body["code"]), (500, &json!("abandoned")));
    assert_eq!(["front", "back"].map(|desk| send(&fleet, &format!("GET /desks/{desk}/tickets"))), [0, 1]);
    fleet.await_health();
}

#[test]
fn the_reference_refuses_no_request_that_has_changed_something() {
    let settings = [format!("admin_token={TOKEN}"), "mail_url=http://127.0.0.1:1".into(), "mail_key=k".into()];
    let service = Service::run(PROGRAM, &settings);
    assert_neither_is_refused(&Client(service.address));
}

/// Each is asked twice, since a repeat is given the stored answer.
fn assert_own_errors_are_told_as_written(client: &Client) {
    let details = [
        "Mine.",
        "This request needs more work or memory than one request may use.",
        "A number in this request, or one computed from it, is out of range.",
        "An operator cancelled this request while it was waiting.",
    ];
    for (route, status, code) in [("objections", 422, "out_of_range"), ("withdrawals", 409, "cancelled")] {
        for detail in details.repeat(2) {
            let told = client.send(&format!("POST /desks/front/{route} {}", json!({ "detail": detail })));
            assert_eq!(told, (status, json!({ "status": status, "code": code, "detail": detail })));
        }
    }
    for _ in 0..2 {
        assert_eq!(client.send(r#"POST /desks/front/divisions {"among": 0}"#).1["code"], "partly_done");
    }
}

#[test]
fn a_cluster_takes_no_error_of_a_program_for_the_runtimes() {
    let fleet = Fleet::plan_named("own_errors");
    fleet.launch();
    assert_own_errors_are_told_as_written(&fleet.client(1));
}

#[test]
fn the_reference_takes_no_error_of_a_program_for_the_runtimes() {
    let service = Service::run(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/examples/own_errors.calm"), &[]);
    assert_own_errors_are_told_as_written(&Client(service.address));
}
