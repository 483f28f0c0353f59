//! An operator's commands reckon with every version that can still act, and not only with the newest.

use std::fs;

use serde_json::json;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::operations::wait_for;
use crate::restored_folders::Desk;

const LIBRARY: &str = r#"
setting old_key: Secret
setting mail_url: Text
role Desk by loan: Text(1..9, "a-z"), replicas 3
state returned at Desk: Flag
state closed at Desk: Flag
state fines at Desk: Set<Text>
service mail(member: Text) = POST "{mail_url}/old" { bearer old_key json { member } retry for 1 day answer 200 sent: {} }
request lend(member: Text(1..9, "a-z"), tool: Text) = PUT "/loans/{member}/{tool}"
lend
  |> once tool at Desk[member]
  |> early reply {}
  |> wait 1 day unless returned["{member}/{tool}"] ordered "a return at the last moment may be fined" else => done
  |> merge tool into fines[member]
  |> done
request remind(member: Text(1..9, "a-z")) = PUT "/reminders/{member}"
remind |> once member at Desk[member] |> call mail(member) as sent |> reply {}
"#;
const VISITS: &str = r#"
state visits at Desk: Set<Text>
request visit(member: Text(1..9, "a-z"), room: Text) = PUT "/visits/{member}/{room}"
visit |> once room at Desk[member] |> merge room into visits[member] |> reply "welcome"
"#;

fn up(desk: &Desk, text: &str, dir: &str, settings: &[&str]) -> Cluster {
    fs::write(desk.path("program.calm"), text).unwrap();
    let settings = Vec::from_iter(settings.iter().map(|it| it.to_string()));
    let cluster = Cluster::up_with(&desk.path("program.calm"), &desk.path(dir), &settings, &["--quiet-seconds", "1"]);
    desk.ok(&format!("status {dir} --ready --wait 60"));
    cluster
}

fn await_workflows(desk: &Desk, dir: &str, count: usize) {
    wait_for(|| (desk.ok(&format!("workflows {dir}")).matches("\tdata\t").count() == count).then_some(()));
}

#[test]
fn what_only_an_earlier_version_has_is_shown_restored_and_reconciled() {
    let (desk, url) = (Desk(tempfile::tempdir().unwrap()), "mail_url=http://127.0.0.1:1/hook-token");
    let cluster = up(&desk, &format!("{LIBRARY}{VISITS}"), "old", &[url, "old_key=first"]);
    Client(cluster.address).ok("PUT /loans/ada/drill");
    Client(cluster.address).ok("PUT /visits/ada/attic");
    drop(cluster);

    let edited =
        LIBRARY.replace("unless returned", "unless closed").replace("old_key", "new_key").replace("mail(", "post(");
    let edited = format!("{edited}retired state visits\nretired request visit\n");
    let cluster = up(&desk, &edited, "old", &["new_key=second"]);
    let shown = desk.ok("show old ada");
    assert!(shown.contains(r#"visits is ["attic"]"#) && shown.contains(r#"visit("attic") was answered"#), "{shown}");
    assert!(desk.ok("export old visits").contains(r#"{"key":"ada","value":["attic"]}"#));

    assert!(desk.fails("backup old --to place").contains("--with-settings mail_url"));
    assert_eq!(crate::erasure::files_with("hook-token", &desk.path("place")), Vec::<std::path::PathBuf>::new());
    desk.ok("backup old --to place --with-settings mail_url");
    drop(cluster);

    assert!(desk.ok("restore folder --from place --dir new").contains("mail_url, new_key, old_key"));
    let _cluster = up(&desk, &edited, "new", &[url, "old_key=first", "new_key=second"]);
    desk.ok("reconcile calls new");
    let listed = desk.ok("reconcile list new");
    assert!(listed.contains("Workflows that wait for `returned`: 1."), "{listed}");
    let resume = format!("{} --waive waits:closed,bar:remind", listed.split_once("run: becalm ").unwrap().1.trim());
    assert!(desk.fails(&resume).contains("waits:returned"));

    let waits = desk.ok("reconcile waits new returned").split_once("Keys of").unwrap().0.replace(",1,", ",1,true");
    fs::write(desk.path("waits.csv"), waits.replace("ada/drill", "ada/saw")).unwrap();
    assert!(desk.fails("reconcile set new returned waits.csv").contains("--exact-keys"));
    fs::write(desk.path("waits.csv"), waits).unwrap();
    assert!(desk.ok("reconcile set new returned waits.csv").contains("\"ada/drill\"\tset\t"));
    desk.ok(&resume);
    await_workflows(&desk, "new", 0);
    assert!(desk.ok("show new ada").contains("fines is []"));
}

const LINE: &str = r#"
role Line by line: Text, replicas 3
state minutes at Line: Bounded
state dropped at Line: Flag
request top_up(line: Text, id: Text) = PUT "/lines/{line}/{id}"
request dial(line: Text, id: Text) = PUT "/calls/{line}/{id}"
request hang_up(line: Text) = DELETE "/calls/{line}"
request look(line: Text) = GET "/lines/{line}"
top_up |> merge 100 into STATE[line] by id |> reply {}
dial
  |> once id at Line[line]
  |> take 30 from STATE[line] as held ordered "the last minute goes to one call" else short, busy, unavailable => reply false
  |> early reply true
  |> wait 1 day unless dropped[line] ordered "a race" else => release held |> done
  |> commit held
  |> done
hang_up |> merge true into dropped[line] |> reply {}
look |> read STATE[line] as left ordered "it is of one moment" |> reply left
"#;
const COPY: &str = r#"
state credit at Line: Bounded
request copy(line: Text, value: Int(0..1000)) = POST "/copies/{line}"
copy |> merge value into credit[line] by "copy of {line}" |> reply {}
"#;

#[test]
fn a_counter_is_copied_only_from_an_export_that_began_after_its_last_workflow_had_ended() {
    let desk = Desk(tempfile::tempdir().unwrap());
    let cluster = up(&desk, &LINE.replace("STATE", "minutes"), "dir", &[]);
    Client(cluster.address).ok("PUT /lines/ada/a");
    assert_eq!(Client(cluster.address).ok("PUT /calls/ada/c"), json!(true));
    drop(cluster);

    let cluster = up(&desk, &format!("{}{COPY}", LINE.replace("STATE", "credit")), "dir", &[]);
    let (client, send) =
        (Client(cluster.address), |file| format!("send dir copy {file} --export-of minutes --values-are-final"));
    desk.ok("export dir minutes --to early.jsonl");
    assert!(desk.fails(&send("early.jsonl")).contains("workflows that may yet change `minutes`"));
    client.ok("DELETE /calls/ada");
    wait_for(|| (!desk.ok("export dir minutes").contains("unsettled")).then_some(()));
    assert!(desk.fails(&send("early.jsonl")).contains("export that again"));
    desk.ok("export dir minutes --to late.jsonl");
    for _ in 0..2 {
        desk.ok(&send("late.jsonl"));
        assert_eq!(client.ok("GET /lines/ada"), json!(100));
    }
}
