//! A program whose data expires: `run` lets it go, `explain` says when, and nothing that needs a cluster accepts it.

use std::process::Command;
use std::time::{Duration, Instant};

use crate::client::Client;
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
fn whatever_needs_the_runtime_refuses_a_program_that_lets_data_expire() {
    let dir = tempfile::tempdir().unwrap();
    let dir = ["--dir", dir.path().to_str().unwrap()];
    for (command, options) in [("build", &dir[..]), ("up", &dir), ("sim", &[])] {
        let refusal = becalm(command, options).unwrap_err();
        assert!(refusal.contains("lets data expire (line 10)"), "{command}: {refusal}");
    }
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
