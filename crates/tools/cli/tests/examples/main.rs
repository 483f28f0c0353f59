//! The examples, end to end. Each scenario knows only an address, so that one text judges every way to run a program.

mod accepted_edits;
#[cfg(target_os = "linux")]
mod added_roles;
mod admin_tls;
#[cfg(target_os = "linux")]
mod backups;
mod browser;
mod chat;
mod checked_files;
mod clear_text;
mod client;
mod cluster;
mod cut_responses;
mod deadlines;
#[cfg(target_os = "linux")]
mod draining;
mod earlier_versions;
mod early_answers;
#[cfg(target_os = "linux")]
mod edits;
mod erasing_again;
#[cfg(target_os = "linux")]
mod erasure;
mod expiry;
#[cfg(target_os = "linux")]
mod exporting;
mod fleet;
#[cfg(target_os = "linux")]
mod fronts;
#[cfg(target_os = "linux")]
mod guards;
#[cfg(target_os = "linux")]
mod half_done;
mod health;
mod http_rules;
mod https;
mod installing;
mod intruders;
#[cfg(target_os = "linux")]
mod ipv6;
mod key_sets;
#[cfg(target_os = "linux")]
mod late_fault;
mod launcher;
#[cfg(target_os = "linux")]
mod live;
mod live_edits;
mod loans;
mod long_listings;
mod monitoring;
mod on_the_path;
#[cfg(target_os = "linux")]
mod operations;
mod origins;
mod poll;
mod reach;
mod real_services;
mod reaper;
mod recipes;
mod restored_counts;
mod restored_folders;
#[cfg(target_os = "linux")]
mod restoring;
mod retired_states;
#[cfg(target_os = "linux")]
mod rolled_back;
#[cfg(target_os = "linux")]
mod rotation;
mod runbook;
mod seats;
mod sending;
mod sending_under_faults;
mod served_errors;
mod service;
mod settings;
mod several_keys;
mod showing;
#[cfg(target_os = "linux")]
mod starting;
mod storefront;
#[cfg(target_os = "linux")]
mod surroundings;
#[cfg(target_os = "linux")]
mod tiers;
mod trials;
#[cfg(target_os = "linux")]
mod upgrades;
mod watching;
mod workflow_numbers;

use std::net::TcpListener;
use std::process::Command;

use client::{Client, TOKEN};
use service::{Service, example};

type Start = fn(example: &str, settings: &[String]) -> Service;

fn quillmart(start: Start) {
    let provider = TcpListener::bind("127.0.0.1:0").and_then(|free| free.local_addr()).unwrap();
    let settings = [format!("admin_token={TOKEN}"), format!("payments_url=http://{provider}"), "payments_key=k".into()];
    let service = start("quillmart", &settings);
    let conformance = Command::new("python3")
        .arg(example("quillmart").join("conformance.py"))
        .args(["--url", &format!("http://{}", service.address), "--admin-token", TOKEN, "--payments-key", "k"])
        .args(["--provider-port", &provider.port().to_string()])
        .output()
        .expect("python3 is installed");
    assert!(
        conformance.status.success(),
        "{}",
        String::from_utf8_lossy(&[conformance.stdout, conformance.stderr].concat())
    );
}

fn play(scenario: fn(&Client), service: Service) {
    let client = Client(service.address);
    let (status, document) = client.attempt("GET /openapi.json");
    assert!(status == 200 && document["paths"].is_object());
    scenario(&client);
}

mod interpreted {
    use super::*;

    #[test]
    fn quillmart_conforms() {
        quillmart(Service::run);
    }

    #[test]
    fn poll() {
        play(poll::scenario, Service::run("poll", &[]));
    }

    #[test]
    fn seats() {
        play(seats::scenario, Service::run("seats", &[format!("admin_token={TOKEN}")]));
    }

    #[test]
    fn chat() {
        play(chat::scenario, Service::run("chat", &chat::settings()));
    }

    #[test]
    fn reach() {
        play(reach::scenario, Service::run("reach", &[]));
    }

    #[test]
    fn several_keys() {
        play(several_keys::scenario, Service::run(several_keys::PROGRAM, &[]));
    }
}

mod on_a_cluster {
    use super::*;

    #[test]
    fn quillmart_conforms() {
        quillmart(Service::up);
    }

    #[test]
    fn quillmart_conforms_with_fronts_and_several_groups() {
        quillmart(Service::up_with_fronts);
    }

    #[test]
    fn quillmart_conforms_on_nodes_that_all_roles_share() {
        quillmart(Service::up_combined);
    }

    #[test]
    fn poll() {
        play(poll::scenario, Service::up("poll", &[]));
    }

    #[test]
    fn seats() {
        play(seats::scenario, Service::up("seats", &[format!("admin_token={TOKEN}")]));
    }

    #[test]
    fn chat() {
        play(chat::scenario, Service::up("chat", &chat::settings()));
    }

    #[test]
    fn reach() {
        play(reach::scenario, Service::up("reach", &[]));
    }
}
