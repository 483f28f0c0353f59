//! A cluster whose machines are listed by names that have IPv6 addresses, in a network and with an `/etc/hosts` of its own.

#[allow(dead_code, reason = "these tests have a client of their own")]
#[path = "../faults/haproxy.rs"]
mod haproxy;

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use serde_json::json;

use crate::client::{Client, TOKEN};
use crate::fleet::{BIN, MACHINES, MAIL_KEY, PROGRAM, printed};
use crate::reaper::Reaper;
use crate::restored_folders::Desk;

/// It is set only in the namespaces, where it names the binaries that were built outside.
const BIN_VARIABLE: &str = "BECALM_TEST_BIN_IN_NAMESPACES";

fn run(words: &str) {
    let mut words = words.split(' ');
    let output = Command::new(words.next().unwrap()).args(words).output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
}

/// Gives the binaries if this is in the namespaces. Otherwise it runs the calling test again in new ones.
fn enter_namespaces() -> Option<String> {
    if let Ok(bin) = std::env::var(BIN_VARIABLE) {
        return Some(bin);
    }
    let mut again = Command::new("unshare");
    again.args(["--mount", "--net"]).arg(std::env::current_exe().unwrap());
    again.args(["--ignored", "--exact", std::thread::current().name().unwrap()]);
    let output = again.env(BIN_VARIABLE, &*BIN).env("KEY", MAIL_KEY).output().unwrap();
    assert!(output.status.success() && printed(&output).contains(" 1 passed"), "{}", printed(&output));
    None
}

fn serves_directly_and_through_haproxy(has_ipv4_too: bool) {
    let Some(bin) = enter_namespaces() else { return };
    let desk = Desk(tempfile::tempdir().unwrap());
    let _reaper = Reaper::of(desk.0.path());
    run("ip link set lo up");
    let (mut hosts, mut machines) = (String::from("127.0.0.1 localhost\n"), String::new());
    for machine in MACHINES {
        run(&format!("ip -6 address add fd00:6::{machine}/128 dev lo nodad"));
        hosts += &format!("fd00:6::{machine} host-{machine}.test\n");
        if has_ipv4_too {
            hosts += &format!("127.0.6.{machine} host-{machine}.test\n");
        }
        machines += &format!("host-{machine}.test zone-{machine}\n");
    }
    for (name, text) in [("hosts", &*hosts), ("machines", &machines), ("token", TOKEN)] {
        fs::write(desk.path(name), text).unwrap();
    }
    run(&format!("mount --bind {} /etc/hosts", desk.path("hosts").display()));
    fs::copy(PROGRAM, desk.path("program.calm")).unwrap();

    // A gateway on a named machine listens on every address, and these machines share one network.
    desk.ok(
        "cluster . --machines machines --clear-text --separate --nodes gateway=1 --memory 128MiB --http-port 8080 \
             --set mail_url=http://127.0.0.1:1 --set-file admin_token=token --set-env mail_key=KEY",
    );
    desk.ok("certs .");
    for machine in MACHINES {
        let place = format!("--machine host-{machine}.test --dir m{machine}");
        desk.ok(&format!("prepare . {place}"));
        desk.ok(&format!("start . {place} --bin {bin}"));
    }
    desk.ok("init . --wait 120");
    Client("[fd00:6::1]:8080".parse().unwrap()).ok(r#"POST /desks/front/notes {"number": 1}"#);

    let address = SocketAddr::from(([127, 0, 0, 1], 8085));
    desk.ok(&format!("balancer . --listen {address}"));
    let _haproxy = haproxy::Haproxy::start(desk.0.path(), address);
    Client(address).ok(r#"POST /desks/front/notes {"number": 2}"#);
    Client(address).eventually("GET /desks/front/notes", json!([1, 2]));
}

#[test]
#[ignore = "needs root and HAProxy; `.ci/run` runs it"]
fn machines_whose_names_have_only_ipv6_addresses_serve_directly_and_through_haproxy() {
    serves_directly_and_through_haproxy(false);
}

#[test]
#[ignore = "needs root and HAProxy; `.ci/run` runs it"]
fn machines_whose_names_have_addresses_of_both_families_serve_directly_and_through_haproxy() {
    serves_directly_and_through_haproxy(true);
}
