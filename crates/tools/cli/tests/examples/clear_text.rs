//! Clients on other machines are served in the clear only with consent.

use std::fs;
use std::net::TcpListener;

use crate::fleet::{Fleet, printed};
use crate::operations::wait_for;

fn free_port_off_loopback() -> String {
    TcpListener::bind("0.0.0.0:0").unwrap().local_addr().unwrap().to_string()
}

#[test]
fn a_gateway_off_loopback_needs_consent_in_a_new_file_and_warns_in_an_old_one() {
    let fleet = Fleet::running();
    let planned = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    let exposed = planned.replace(&fleet.client(1).0.to_string(), &free_port_off_loopback());
    let restart = |line: &str| {
        fleet.stop(1);
        fs::write(fleet.path("cluster.toml"), exposed.replace("clear_text = false", line)).unwrap();
        fleet.start(1);
    };
    restart("clear_text = false");
    wait_for(|| fleet.log(1, "gateway").contains("no node will start to serve clients at 0.0.0.0").then_some(()));
    assert!(fleet.fails("status .").contains("`clear_text = true`"));
    restart("clear_text = true");
    assert!(!printed(&fleet.becalm("status . --wait 60")).contains("in the clear"));
    fleet.await_health();
    restart("");
    assert!(printed(&fleet.becalm("status . --wait 60")).contains("warning: clients are served at 0.0.0.0"));
    fleet.await_health();
}

#[test]
fn a_new_folder_of_up_needs_consent_to_listen_off_loopback() {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("notes.calm");
    fs::write(&program, include_str!("kept_notes.calm")).unwrap();
    let says = |options: &[&str]| {
        let mut up = std::process::Command::new(env!("CARGO_BIN_EXE_becalm"));
        up.env("BECALM_CACHE", folder.path().join("cache"));
        up.arg("up").arg(&program).args(["--listen", &free_port_off_loopback()]).args(options);
        printed(&up.env("CARGO", "/no/cargo").output().unwrap())
    };
    assert!(says(&[]).contains("or --clear-text if you trust that path") && !says(&[]).contains("Building"));
    assert!(says(&["--clear-text"]).contains("Building"));
}

#[test]
fn a_new_balancer_off_loopback_needs_a_certificate_or_consent() {
    let fleet = Fleet::plan();
    let balancer = "balancer . --program . --listen 0.0.0.0:8443";
    assert!(fleet.fails(balancer).contains("Give --certificate, or --clear-text"));
    assert!(fleet.fails(&format!("{balancer} --certificate site.pem")).contains("there is no file"));
    fs::write(fleet.path("site.pem"), "").unwrap();
    fleet.ok(&format!("{balancer} --certificate site.pem --to secure.cfg"));
    assert!(fs::read_to_string(fleet.path("secure.cfg")).unwrap().contains("bind 0.0.0.0:8443 ssl crt '/"));
    fleet.ok(&format!("{balancer} --clear-text"));
    assert!(fleet.fails(&format!("{balancer} --certificate site.pem")).contains("edit its `bind`"));
}
