//! The file of a token's keys changes while the cluster runs.

use std::process::Command;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde_json::json;

use crate::chat::{now, signed};
use crate::client::Client;
use crate::cluster::{Cluster, up_command};
use crate::service::example;

#[track_caller]
fn await_that(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "it never came about");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_withdrawn_key_stops_working_and_a_broken_file_withdraws_none() {
    let dir = tempfile::tempdir().unwrap();
    let (file, folder) = (dir.path().join("keys.json"), dir.path().join("cluster"));
    let ([old, new], expires) = (["o", "n"].map(|letter| letter.repeat(32)), now() + 3600);
    let write = |secrets: &[&str]| {
        let keys = secrets.iter().map(|it| json!({ "kty": "oct", "k": BASE64_URL_SAFE_NO_PAD.encode(it) }));
        std::fs::write(&file, json!({ "keys": Vec::from_iter(keys) }).to_string()).unwrap();
    };
    let statuses = |cluster: &Cluster| {
        let ask = |secret: &String| signed(secret, json!("ann"), expires) + "GET /rooms/lobby/receipts";
        [&old, &new].map(|secret| Client(cluster.address).send(&ask(secret)).0)
    };
    let is_reported = || {
        let output = Command::new(env!("CARGO_BIN_EXE_becalm")).arg("status").arg(&folder).output().unwrap();
        !output.status.success() && String::from_utf8_lossy(&output.stdout).contains("The file of a token's keys")
    };
    write(&[&old]);
    let mut up = up_command(&example("chat"), &folder, &[]);
    let cluster = Cluster::start(up.arg(format!("--set-file=user_keys={}", file.display())), &folder);
    assert_eq!(statuses(&cluster), [200, 401]);

    write(&[&new]);
    await_that(|| statuses(&cluster) == [401, 200]);
    std::fs::write(&file, "<html>Bad Gateway").unwrap();
    await_that(is_reported);
    assert_eq!(statuses(&cluster), [401, 200]);
    write(&[]);
    await_that(|| statuses(&cluster) == [401, 401]);
    write(&[&old, &new]);
    await_that(|| statuses(&cluster) == [200, 200] && !is_reported());

    drop(cluster);
    write(&[&new]);
    assert_eq!(statuses(&Cluster::up(&example("chat"), &folder, &[])), [401, 200], "the file is remembered");
}
