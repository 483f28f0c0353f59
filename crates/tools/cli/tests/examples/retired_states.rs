//! An operator deletes what a retired state has left, and nothing else.

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use becalm_operate::admin::{Admin, TIMEOUT};
use serde_json::json;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::erasure::{WITHIN, assert_leaves_the_folder, files_with};
use crate::operations::wait_for;
use crate::restored_folders::Desk;

const KEPT: &str = r#"
role Room by room: Text, replicas 3
state said at Room: Set<Text> limit 10 ordered "the first words get in"
state seats at Room: Bounded
request say(room: Text, text: Text) = POST "/rooms/{room}"
request show(room: Text) = GET "/rooms/{room}"
say
  |> merge text into said[room] else full => error 409 "full" "Enough is said."
  |> merge 1 into seats[room] by text
  |> reply {}
show |> read said[room] as all |> read seats[room] as free ordered "it changes" |> reply so far { all, free }
"#;
/// A role rewrites its files in good time only if it has an `erase`.
const ERASE: &str = r#"
state topics at Room: Set<Text> expires after 1 day at Room ordered "a race"
request forget(room: Text) = DELETE "/rooms/{room}"
forget |> once room at Room[room] for 1 day |> erase Room[room] within 30 seconds ordered "a race" |> reply {}
"#;
const IN_USE: &str = r#"
state guests at Room: Set<Text> limit 10 ordered "the first guests get in"
state tips at Room: Bounded
request visit(room: Text, name: Text) = POST "/rooms/{room}/visits"
visit
  |> merge name into guests[room] else full => error 409 "full" "The room is full."
  |> merge 1 into tips[room] by name
  |> reply {}
"#;
/// A key and an element that only the retired states have.
const SECRET: &str = "undisclosed";

#[test]
fn the_keys_of_a_retired_state_are_deleted_on_the_operators_word() {
    retire_and_delete("");
}

#[test]
fn the_bytes_of_a_deleted_state_leave_the_files_of_a_role_that_erases() {
    let (mut cluster, desk) = retire_and_delete(ERASE);
    assert_leaves_the_folder(SECRET, &desk.path("dir"), Instant::now() + WITHIN);
    cluster.stop("TERM");
}

fn retire_and_delete(erase: &str) -> (Cluster, Desk) {
    let desk = Desk(tempfile::tempdir().unwrap());
    let up = |rest: &str| {
        fs::write(desk.path("rooms.calm"), format!("{KEPT}{erase}{rest}")).unwrap();
        let cluster = Cluster::up(&desk.path("rooms.calm"), &desk.path("dir"), &[]);
        // Only a replica that is ready lists its keys, and `up` waits only for a gateway.
        desk.ok("status dir --ready --wait 60");
        cluster
    };
    let stored = || {
        let (cluster, mut keys) =
            (becalm_cluster::Cluster::load(&desk.path("dir/cluster.toml")).unwrap(), BTreeSet::new());
        Admin::new(&cluster, TIMEOUT).unwrap().each_page_of_keys(|page| keys.extend(page.keys)).unwrap();
        ["said", "seats", "guests", "tips"]
            .map(|name| keys.iter().filter(|it| it.0 == becalm_resolve::table_id(name)).count())
    };
    let mut cluster = up(IN_USE);
    for room in 0..50 {
        Client(cluster.address).ok(&format!(r#"POST /rooms/r{room} {{"text": "hi"}}"#));
        let (room, name) = if room == 49 { (format!("{SECRET}-room"), SECRET) } else { (format!("r{room}"), "ada") };
        Client(cluster.address).ok(&format!(r#"POST /rooms/{room}/visits {{"name": "{name}"}}"#));
    }
    assert!(desk.fails("reconcile delete dir guests --accept-loss").contains("has no retired state named `guests`"));
    cluster.stop("TERM");

    let retired = "retired state guests\nretired state tips\n";
    let mut cluster = up(retired);
    wait_for(|| (stored() == [50; 4]).then_some(()));
    assert!(!files_with(SECRET, &desk.path("dir")).is_empty());
    assert!(desk.fails("reconcile delete dir guests").contains("--accept-loss"));
    assert!(desk.fails("reconcile delete dir said --accept-loss").contains("It has `guests`, `tips`"));
    desk.ok("reconcile delete dir guests --accept-loss");
    wait_for(|| (stored() == [50, 50, 0, 50]).then_some(()));
    assert!(desk.ok("reconcile delete dir tips --accept-loss").contains("found: 50."));
    assert!(desk.ok("reconcile spare dir").contains("since: 0."));
    cluster.stop("TERM");

    let cluster = up(retired);
    for state in ["guests", "tips"] {
        assert!(desk.ok(&format!("reconcile delete dir {state} --accept-loss")).contains("found: 0."));
    }
    // The replica that lists the keys may be a follower, which has yet to apply the deletion.
    wait_for(|| (stored() == [50, 50, 0, 0]).then_some(()));
    assert_eq!(Client(cluster.address).ok("GET /rooms/r7"), json!({ "all": ["hi"], "free": 1 }));
    desk.ok("status dir --wait 60");
    (cluster, desk)
}
