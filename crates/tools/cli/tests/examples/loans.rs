//! Times, fresh ids and waits, through an edit, an erasure and a restore.

use std::fs;
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use crate::client::Client;
use crate::cluster::{Cluster, up_command};
use crate::operations::wait_for;
use crate::restored_folders::Desk;
use crate::service::Service;

const LOANS: &str = include_str!("loans.calm");

/// Its flag is at a role with no Raft group.
const RENEWALS: &str = r#"
role Card by card: Text, replicas 3
state paid at Card: Flag
request renew(card: Text) = PUT "/{card}/renewal"
renew
  |> once card at Desk[card]
  |> early reply {}
  |> read paid[card] as is_paid until is_paid within 1 hour ordered "a late payment may count" else late => done
  |> note(card, "renewed")
"#;

fn desk() -> Desk {
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::write(desk.path("loans.calm"), LOANS).unwrap();
    desk
}

fn lend(client: &Client, loan: &str, seconds: i64) -> Value {
    client.ok(&format!("PUT /{loan}/out {}", json!({ "seconds": seconds, "at": 7, "ticket": "mine" })))
}

fn expect_a_fine(client: &Client, loan: &str, lent: &Value) {
    let fine = format!("FINED {}", lent["ticket"].as_str().unwrap()[..8].to_uppercase());
    client.eventually(&format!("GET /{loan}/history"), json!([fine]));
}

/// Gives the answer for the loan `short`.
fn play(client: &Client) -> Value {
    let now = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let (before, short, after) = (now(), lend(client, "short", -5), now());
    assert!((before - 1000..after + 1000).contains(&short["at"].as_u64().unwrap()), "{short} at {before}");
    assert_eq!(lend(client, "short", -5), short);
    assert_ne!(lend(client, "back", i64::MAX)["ticket"], short["ticket"]);
    lend(client, "erased", 3600);
    client.ok("PUT /back/back");
    client.ok("DELETE /erased/all");
    client.eventually("GET /back/history", json!(["RETURNED"]));
    expect_a_fine(client, "short", &short);
    assert_eq!(client.send(r#"PUT /erased/out {"seconds": 1}"#).0, 410);
    short
}

#[test]
fn the_reference_gives_times_and_ids_and_waits() {
    let desk = desk();
    fs::write(desk.path("loans.calmtest"), include_str!("loans.calmtest")).unwrap();
    assert!(desk.ok("test").contains("tests passed"));
    let service = Service::run(desk.0.path().to_str().unwrap(), &[]);
    play(&Client(service.address));
}

#[test]
fn a_cluster_keeps_them_through_an_edit_an_erasure_and_a_restore() {
    let desk = desk();
    let up = |dir: &str| Cluster::up_with(&desk.path("loans.calm"), &desk.path(dir), &[], &["--quiet-seconds", "1"]);
    let cluster = up("old");
    let client = Client(cluster.address);
    let long = lend(&client, "long", 3600);
    desk.ok("backup old --to place");
    let short = play(&client);
    wait_for(|| (desk.ok("workflows old").lines().count() == 2).then_some(()));
    assert!(
        desk.ok("workflows old --program loans.calm").contains("\t\"long\"\t\"long\"\t"),
        "its identity and its key are shown as values"
    );
    let crossing = lend(&client, "crossing", 10);
    drop(cluster);

    fs::write(
        desk.path("loans.calm"),
        LOANS.replace("wait seconds seconds", "wait seconds days").replace("fined {", "late {"),
    )
    .unwrap();
    let cluster = up("old");
    let client = Client(cluster.address);
    assert_eq!([lend(&client, "short", 1), lend(&client, "long", 1)], [short.clone(), long.clone()]);
    expect_a_fine(&client, "crossing", &crossing);
    drop(cluster);

    fs::write(desk.path("loans.calm"), LOANS).unwrap();
    desk.ok("restore folder --from place --dir new");
    let cluster = up("new");
    let client = Client(cluster.address);
    desk.says("reconcile calls new");
    let listed = desk.ok("reconcile list new");
    desk.ok(&format!("{} --waive erase:Desk,waits:returned", listed.split_once("run: becalm ").unwrap().1.trim()));
    let again = lend(&client, "short", -5);
    assert!(again["ticket"] == short["ticket"] && again["at"].as_u64() > short["at"].as_u64(), "{again} after {short}");
    assert_eq!(lend(&client, "long", 1), long);
    client.ok("PUT /long/back");
    client.eventually("GET /long/history", json!(["RETURNED"]));
}

#[test]
fn a_loan_that_came_back_after_the_backup_is_named_and_not_fined() {
    let desk = desk();
    fs::write(desk.path("loans.calm"), format!("setting hook_key: Secret\n{LOANS}{RENEWALS}")).unwrap();
    fs::write(desk.path("becalm.toml"), r#"generate = ["hook_key"]"#).unwrap();
    let up = |dir: &str| {
        let mut up = up_command(&desk.path("loans.calm"), &desk.path(dir), &[]);
        let errors = fs::File::create(desk.path(&format!("{dir}.log"))).unwrap();
        Cluster::start(up.args(["--quiet-seconds", "1"]).stderr(errors), &desk.path(dir))
    };
    let warns_of_the_secret =
        |dir| fs::read_to_string(desk.path(&format!("{dir}.log"))).unwrap().contains("lacks the `hook_key`");
    let cluster = up("old");
    let client = Client(cluster.address);
    let [_, kept] = ["back", "kept"].map(|loan| lend(&client, loan, 20));
    client.ok("PUT /card/renewal");
    wait_for(|| (desk.ok("workflows old").matches("\tdata\t").count() == 3).then_some(()));
    desk.ok("backup old --to place");
    client.ok("PUT /back/back");
    client.eventually("GET /back/history", json!(["RETURNED"]));

    let file = fs::read_to_string(desk.path("old/cluster.toml")).unwrap();
    for command in ["rollback old", "upgrade old loans.calm"] {
        assert!(desk.fails(&format!("{command} --restart true")).contains("`becalm up` runs this cluster"));
    }
    assert_eq!(fs::read_to_string(desk.path("old/cluster.toml")).unwrap(), file);
    drop(cluster);
    assert!(desk.fails("reconcile calls old --wait 60").contains("do not answer"));

    assert!(desk.ok("restore folder --from place --dir new").contains("from `becalm.toml`: hook_key."));
    let cluster = up("new");
    let client = Client(cluster.address);
    assert!(warns_of_the_secret("new") && !warns_of_the_secret("old"));
    desk.ok("reconcile calls new");
    assert!(desk.ok("workflows new").contains("\t\"back\"\t\"back\"\t"), "keys are shown as values");
    let listed = desk.ok("reconcile list new");
    assert!(listed.contains("Workflows that wait for `returned`: 2."), "{listed}");
    let resume = format!("{} --waive erase:Desk", listed.split_once("run: becalm ").unwrap().1.trim());
    assert!(desk.fails(&resume).contains("`becalm reconcile waits CLUSTER returned`"));

    let waits = desk.ok("reconcile waits new returned");
    let waits = waits.split_once("Keys of").unwrap().0;
    assert_eq!(waits, "loan,waiting_workflows,returned\nback,1,\nkept,1,\n");
    fs::write(desk.path("waits.csv"), waits).unwrap();
    desk.fails("reconcile set new returned waits.csv");
    fs::write(desk.path("waits.csv"), waits.replace("back,1,", "back,1,TRUE").replace("kept,1,", "kept,1,false"))
        .unwrap();
    assert!(desk.ok("reconcile set new returned waits.csv").contains("\"back\"\tset\t"));
    let refusal = desk.fails(&resume);
    assert!(refusal.contains("waits:paid") && !refusal.contains("waits:returned"), "{refusal}");
    fs::write(desk.path("paid.csv"), "card,paid\ncard,true\n").unwrap();
    desk.ok("reconcile set new paid paid.csv");
    desk.ok(&resume);
    client.eventually("GET /card/history", json!(["RENEWED"]));
    client.eventually("GET /back/history", json!(["RETURNED"]));
    wait_for(|| (client.ok("GET /kept/history") != json!([])).then_some(()));
    expect_a_fine(&client, "kept", &kept);
    assert_eq!(client.ok("GET /back/history"), json!(["RETURNED"]));
}

#[test]
fn no_flag_is_raised_in_a_cluster_that_is_not_held_and_a_list_of_waits_that_lacks_a_key_fails() {
    let desk = desk();
    let cluster = Cluster::up(&desk.path("loans.calm"), &desk.path("dir"), &[]);
    let client = Client(cluster.address);
    let await_waits =
        |count| wait_for(|| (desk.ok("workflows dir").matches("\tdata\t").count() == count).then_some(()));
    lend(&client, "out", 3600);
    await_waits(1);
    fs::write(desk.path("waits.csv"), "loan,returned\nout,true\n").unwrap();
    assert!(desk.fails("reconcile set dir returned waits.csv").contains("no shard is held"));

    lend(&client, &"x".repeat(1100), 3600);
    await_waits(2);
    let said = desk.fails("reconcile waits dir returned");
    assert!(said.starts_with("loan,waiting_workflows,returned\nout,1,\nKeys of"), "{said}");
    assert!(said.contains("a key of over 1,000 bytes"), "{said}");
}
