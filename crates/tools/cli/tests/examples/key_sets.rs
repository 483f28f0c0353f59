//! The file of a token's keys changes while the cluster runs.

use std::process::Command;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_token::Scheme;
use serde_json::json;

use crate::chat::{now, signed};
use crate::client::Client;
use crate::cluster::{Cluster, up_command};
use crate::operations::wait_for;
use crate::restored_folders::Desk;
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

/// An agent compares a spare with the replicas if no gateway answers.
#[test]
fn replicas_tell_which_keys_a_gateway_must_have() {
    let dir = tempfile::tempdir().unwrap();
    let (file, folder) = (dir.path().join("keys.json"), dir.path().join("cluster"));
    let write = |letter: &str| {
        let key = json!({ "kty": "oct", "k": BASE64_URL_SAFE_NO_PAD.encode(letter.repeat(32)) });
        std::fs::write(&file, json!({ "keys": [key] }).to_string()).unwrap();
    };
    write("o");
    let mut up = up_command(&example("chat"), &folder, &[]);
    let _running = Cluster::start(up.arg(format!("--set-file=user_keys={}", file.display())), &folder);
    let cluster = becalm_cluster::Cluster::load(&folder.join("cluster.toml")).unwrap();
    assert!(cluster.nodes.iter().any(|node| node.http.is_none()));
    let admin = Admin::new(&cluster, TIMEOUT).unwrap();
    let common_digest = || {
        let all = admin.deployed().into_iter().map(|(_, it)| it?.settings.remove("user_keys"));
        all.reduce(|one, other| one.filter(|it| Some(it) == other.as_ref())).flatten()
    };
    let first = wait_for(common_digest);
    write("n");
    await_that(|| common_digest().is_some_and(|it| it != first));
}

const TWO_WEBHOOKS: &str = r#"
setting created_secret: Secret
setting paid_secret: Secret
role Order by id: Int, replicas 3
state paid at Order: Flag
request create(id: Int) = POST "/created" signed by created_secret as github
request pay(id: Int) = POST "/paid" signed by paid_secret as github
create |> reply { id }
pay |> merge true into paid[id] |> reply {}
"#;

#[test]
fn a_secret_of_two_webhooks_fails_the_status_and_a_file_of_comments_withdraws_all() {
    let desk = Desk(tempfile::tempdir().unwrap());
    let write = |name: &str, text: &str| std::fs::write(desk.path(name), text).unwrap();
    write("orders.calm", TWO_WEBHOOKS);
    let mut up = up_command(&desk.path("orders.calm"), &desk.path("cluster"), &[]);
    for name in ["created_secret", "paid_secret"] {
        write(name, "common");
        up.arg(format!("--set-file={name}={}", desk.path(name).display()));
    }
    let cluster = Cluster::start(&mut up, &desk.path("cluster"));
    let pays = |secret: &str| {
        let signature = Scheme::GitHub.sign(secret, br#"{"id":1}"#, 0);
        Client(cluster.address).send(&format!("Header x-hub-signature-256: {signature}\nPOST /paid {{\"id\":1}}")).0
    };
    let is_reported = || desk.says("status cluster").contains("--despite-shared-secrets");
    assert!(desk.fails("status cluster").contains("paid_secret") && pays("common") == 200);
    desk.ok("status cluster --despite-shared-secrets --wait 60");
    desk.ok("status cluster --ready --wait 60");

    write("paid_secret", "own");
    await_that(|| !is_reported() && pays("own") == 200);
    write("created_secret", "common\nown");
    await_that(is_reported);
    write("paid_secret", "# It has leaked.\n#own");
    await_that(|| pays("own") == 401);
    assert_eq!(pays("#own"), 401);
}
