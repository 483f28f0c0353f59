//! `becalm show`, on real processes.

use std::fs;

use serde_json::{Value, json};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::operations::wait_for;
use crate::restored_folders::Desk;

pub const PROGRAM: &str = r#"
role Pad by pad: Text, replicas 3
role Shelf by shelf: Int, replicas 3
state notes at Pad: Set<{ text: Text }> expires after 100 years at Pad ordered "a late note gets 410"
state title at Pad: Ordered<Text> = "none" expires after 100 years at Pad ordered "a late title gets 410"
state ready at Pad: Flag
state room at Shelf: Bounded
request write(pad: Text, text: Text) = POST "/pads/{pad}/notes"
request name(pad: Text, id: Int, text: Text) = POST "/pads/{pad}/titles"
request peek(pad: Text) = POST "/pads/{pad}/peek"
request hold_on(pad: Text, who: Text) = POST "/pads/{pad}/waits"
request forget(pad: Text) = DELETE "/pads/{pad}"
request widen(shelf: Int) = POST "/shelves/{shelf}"
write |> merge { text } into notes[pad] |> reply {}
name
  |> once id at Pad[pad] ordered "the first body counts"
  |> fold title[pad] from old to new = text ordered "the last title counts"
  |> reply new
peek |> once pad at Pad[pad] for 1 second |> reply "peeked"
hold_on |> once who at Pad[pad] |> early reply "waiting" |> read ready[pad] as is_ready until is_ready |> done
forget |> once pad at Pad[pad] for 1 day |> erase Pad[pad] within 1 day ordered "a racing note is erased too" |> reply "erased"
widen |> merge 5 into room[shelf] by shelf |> reply {}
"#;

/// The rows of one role, without its name, and with each workflow as `true`.
fn rows(printed: &str) -> Vec<Value> {
    let rows =
        printed.lines().filter(|line| line.starts_with('{')).map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut rows = Vec::from_iter(rows);
    for row in &mut rows {
        row.as_object_mut().unwrap().remove("role");
        row.get_mut("workflow").into_iter().for_each(|workflow| *workflow = json!(true));
    }
    rows.sort_by_key(|row| (row["state"].to_string(), row["request"].to_string(), row["identity"].to_string()));
    rows
}

/// Reconciles the restore in the folder `new`.
pub fn erase_ada_and_resume(desk: &Desk) {
    fs::write(desk.path("erased.csv"), "pad\nada\n").unwrap();
    desk.ok("reconcile erase new Pad erased.csv");
    let resume = desk.ok("reconcile list new").split_once("run: becalm ").unwrap().1.trim().to_owned();
    let said = desk.says(&resume);
    desk.ok(&said
        .split('`')
        .filter(|it| it.starts_with("--waive "))
        .fold(resume, |all, waiver| format!("{all} {waiver}")));
}

#[test]
fn a_key_is_shown_as_its_clients_would_find_it_through_an_edit_an_erasure_and_a_restore() {
    let desk = Desk(tempfile::tempdir().unwrap());
    let up = |dir: &str| Cluster::up_with(&desk.path("pads.calm"), &desk.path(dir), &[], &["--quiet-seconds", "1"]);
    let show = |words: &str| rows(&desk.ok(&format!("show {words} --json")));
    fs::write(desk.path("pads.calm"), PROGRAM).unwrap();
    let cluster = up("old");
    let client = Client(cluster.address);
    for pad in ["ada", "bob"] {
        client.ok(&format!(r#"POST /pads/{pad}/notes {{"text":"flu"}}"#));
        client.ok(&format!(r#"POST /pads/{pad}/titles {{"id":1,"text":"flu\n\u001b[2J"}}"#));
        client.ok(&format!(r#"POST /pads/{pad}/waits {{"who":"flu"}}"#));
    }
    client.ok("POST /shelves/-7");
    client.send("POST /pads/ada/peek");
    wait_for(|| (client.send("POST /pads/ada/peek").0 == 410).then_some(()));
    let whole = |name: &str| {
        vec![
            json!({ "state": "notes", "value": [{ "text": "flu" }] }),
            json!({ "state": "ready", "value": false }),
            json!({ "state": "title", "value": "flu\n\u{1b}[2J" }),
            json!({ "request": "hold_on", "identity": ["flu"], "status": 200, "answer": "waiting", "workflow": true }),
            json!({ "request": name, "identity": [1], "status": 200, "answer": "flu\n\u{1b}[2J" }),
        ]
    };
    assert_eq!(show("old ada"), whole("name"));
    assert!(desk.ok("show old ada").contains(r#"  name(1) was answered 200 "flu\n\u001b[2J""#));
    assert_eq!(show("old -7 --role shelf"), [json!({ "state": "room", "value": 5 })]);
    assert_eq!(show("old new")[2], json!({ "state": "title", "value": "none" }));
    assert!(desk.fails("show old ada --role Shelf").contains("no role's key"));
    let admin = cluster.nodes[0]["admin"].as_str().unwrap().strip_prefix("http://").unwrap();
    let unsigned = crate::intruders::exchange(admin, "POST /look-up?part=1,0", "Host: localhost", "");
    assert!(unsigned.starts_with("HTTP/1.1 401"), "{unsigned}");

    drop(cluster);
    let edited = PROGRAM.replace("{ text: Text }", "{ text: Text, link?: Text }").replace("\nname\n", "\nrename\n");
    fs::write(desk.path("pads.calm"), edited.replace("request name(", "request rename was name(")).unwrap();
    let cluster = up("old");
    assert_eq!(show("old ada"), whole("rename"));
    desk.ok("backup old --to place");

    Client(cluster.address).ok("DELETE /pads/ada");
    let erased = [json!({ "state": "notes", "gone": true }), json!({ "state": "title", "gone": true })];
    let after = show("old ada");
    assert!(erased.iter().all(|row| after.contains(row)) && !json!(after).to_string().contains("flu"), "{after:?}");
    assert!(after.contains(&json!({ "request": "hold_on", "identity": null, "workflow": true })), "{after:?}");
    assert_eq!(show("old bob"), whole("rename"));

    drop(cluster);
    desk.ok("restore folder --from place --dir new");
    let _restored = up("new");
    let held = desk.fails("show new ada");
    assert!(held.matches("its shard is held").count() == 3 && !held.contains("flu"), "{held}");
    erase_ada_and_resume(&desk);
    let after = wait_for(|| Some(desk.says("show new ada --json")).filter(|it| !it.contains("unknown")));
    assert!(erased.iter().all(|row| rows(&after).contains(row)) && !after.contains("flu"), "{after}");
    assert_eq!(show("new bob")[..3], whole("rename")[..3]);
    assert_eq!(show("new bob").last(), whole("rename").last());
}

#[test]
fn a_held_restore_exports_nothing_that_can_be_erased() {
    let desk = Desk(tempfile::tempdir().unwrap());
    let up = |dir: &str| Cluster::up_with(&desk.path("pads.calm"), &desk.path(dir), &[], &["--quiet-seconds", "1"]);
    fs::write(desk.path("pads.calm"), PROGRAM).unwrap();
    let cluster = up("old");
    let client = Client(cluster.address);
    for (pad, text) in [("ada", "flu"), ("bob", "cold")] {
        client.ok(&format!(r#"POST /pads/{pad}/notes {{"text":"{text}"}}"#));
        client.ok(&format!(r#"POST /pads/{pad}/titles {{"id":1,"text":"{text}"}}"#));
    }
    client.ok("POST /shelves/7");
    desk.ok("backup old --to place");
    client.ok("DELETE /pads/ada");
    drop(cluster);

    desk.ok("restore folder --from place --dir new");
    let _restored = up("new");
    for state in ["notes", "title"] {
        let said = desk.says(&format!("export new {state}"));
        assert!(said.contains("is held") && !said.contains("flu"), "{said}");
        desk.fails(&format!("export new {state} --to {state}.jsonl"));
        assert_eq!(fs::read(desk.path(&format!("{state}.jsonl.partial"))).unwrap(), b"");
    }
    assert!(desk.ok("export new room").contains(r#"{"key":7,"value":5}"#));
    erase_ada_and_resume(&desk);
    for state in ["notes", "title"] {
        let file = desk.path(&format!("{state}.jsonl"));
        wait_for(|| {
            desk.says(&format!("export new {state} --to {state}.jsonl"));
            file.exists().then_some(())
        });
        let lines = fs::read_to_string(file).unwrap();
        assert!(lines.contains("cold") && lines.lines().count() == 1, "{lines}");
    }
}

#[test]
fn every_answer_and_suspended_workflow_of_a_busy_key_is_shown_once_beside_a_dead_replica() {
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::write(desk.path("pads.calm"), PROGRAM).unwrap();
    let cluster = Cluster::up(&desk.path("pads.calm"), &desk.path("dir"), &[]);
    let (client, long) = (Client(cluster.address), "x".repeat(4000));
    client.together((0..100).map(|id| format!(r#"POST /pads/a/titles {{"id":{id},"text":"{id} {long}"}}"#)));
    client.together((0..100).map(|who| format!(r#"POST /pads/a/waits {{"who":"{who}"}}"#)));
    wait_for(|| desk.says("workflows dir --json").contains(r#""suspended":true"#).then_some(()));
    crate::cluster::signal("KILL", &cluster.nodes[0]["pid"]);
    let all = rows(&desk.ok("show dir a --json --wait 60"));
    let of = |name: &str| Vec::from_iter(all.iter().filter(|row| row["request"] == name));
    assert_eq!((of("name").len(), of("hold_on").len()), (100, 100));
    assert!(of("name").iter().all(|row| row["answer"] == format!("{} {long}", row["identity"][0])));
    assert!(of("hold_on").iter().all(|row| row["workflow"] == true && row["answer"] == "waiting"));
}
