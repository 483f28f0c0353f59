//! Edits that need Raft groups, in clusters whose first role has none.

use std::fs;

use serde_json::json;

use crate::client::Client;
use crate::cluster::{Cluster, up_command};
use crate::fleet::{Fleet, printed};
use crate::live_edits::roll;
use crate::operations::wait_for;

const FIRST: &str = include_str!("notes_and_seats.calm");

/// Roles with a `once`, a `Bounded`, an `Ordered`, an expiry and an `erase`.
const COUPONS: &str = r#"
role Coupon by code: Text, replicas 3
state uses at Coupon: Bounded
state redeemed at Coupon: Ordered<Int> = 0
state remarks at Coupon: Set<Text> expires after 30 days at Coupon ordered "a late remark may get 410"
role Guest by guest: Text, replicas 3
state visits at Guest: Set<Text> expires after 30 days at Guest ordered "a late visit may get 410"
request issue(code: Text, count: Int(1..9)) = PUT "/coupons/{code}"
issue |> merge count into uses[code] by count |> reply {}
request redeem(code: Text, id: Int) = POST "/coupons/{code}"
redeem
  |> once id at Coupon[code] ordered "the first body counts"
  |> take 1 from uses[code] as use ordered "the last use goes to one" else short, busy, unavailable => reply 0
  |> commit use
  |> fold redeemed[code] from old to new = old + 1 ordered "in any order"
  |> reply new
request visit(guest: Text) = PUT "/guests/{guest}"
visit |> merge "door" into visits[guest] |> reply "seen"
request forget(guest: Text) = DELETE "/guests/{guest}"
forget
  |> once guest at Guest[guest] for 1 day
  |> erase Guest[guest] within 1 day ordered "a racing visit is erased too"
  |> reply {}
"#;

fn use_the_new_roles(client: Client) {
    client.eventually("GET /notes/a", json!(["kept"]));
    client.eventually(r#"PUT /coupons/c {"count": 2}"#, json!({}));
    for (id, count) in [(1, 1), (2, 2), (1, 1), (3, 0)] {
        client.eventually(&format!(r#"POST /coupons/c {{"id": {id}}}"#), json!(count));
    }
    client.eventually("PUT /guests/ann", json!("seen"));
    client.eventually("DELETE /guests/ann", json!({}));
    assert_eq!(client.send("PUT /guests/ann").0, 410);
}

#[test]
fn up_adds_roles_that_need_groups_in_every_layout() {
    for layout in [&["--separate"][..], &["--combine"], &["--nodes", "pads+seats=3"], &["--nodes", "notes+pads=3"], &[]]
    {
        let folder = tempfile::tempdir().unwrap();
        let (path, dir) = (folder.path().join("coupons.calm"), folder.path().join("dir"));
        fs::write(&path, FIRST).unwrap();
        let cluster = Cluster::up_with(&path, &dir, &[], layout);
        Client(cluster.address).ok(r#"POST /notes/a {"text": "kept"}"#);
        drop(cluster);
        fs::write(&path, format!("{FIRST}{COUPONS}")).unwrap();
        let cluster = Cluster::up(&path, &dir, &[]);
        use_the_new_roles(Client(cluster.address));
    }
}

#[test]
fn upgrade_adds_roles_that_need_groups_and_a_forced_recovery_asks_for_their_reconciliation() {
    let fleet = Fleet::plan_named("notes_and_seats");
    fleet.launch();
    fleet.client(1).eventually(r#"POST /notes/a {"text": "kept"}"#, json!({}));
    fs::write(fleet.path("edited"), format!("{FIRST}{COUPONS}")).unwrap();
    let (is_done, said) = roll(&fleet, "upgrade . edited", r#"ln -sfn "$BECALM_BIN" bin"#);
    assert!(is_done, "{said}");
    use_the_new_roles(fleet.client(1));

    for machine in [1, 2] {
        fleet.stop(machine);
        fs::remove_dir_all(fleet.path(&format!("m{machine}/data/seats-{machine}"))).unwrap();
    }
    [1, 2].into_iter().for_each(|machine| fleet.start_prepared(machine));
    let seats = || fleet.status()["shards"][2].clone();
    wait_for(|| (seats()["recover_from"] == "seats-3").then_some(()));
    fleet.ok("force-recover . seats-3 --accept-loss");
    fleet.ok("status . --ready --wait 60");
    let said = fleet.fails(&format!("resume . {}", seats()["held"].as_str().unwrap()));
    assert!(said.contains("--waive lower:uses") && said.contains("--waive erase:Guest"), "{said}");
}

#[test]
fn edit_that_needs_groups_at_a_role_with_none_is_refused_and_the_folder_still_serves() {
    let folder = tempfile::tempdir().unwrap();
    let (path, dir) = (folder.path().join("coupons.calm"), folder.path().join("dir"));
    fs::write(&path, FIRST).unwrap();
    drop(Cluster::up(&path, &dir, &[]));
    let once = r#"request mark(name: Text) = PUT "/{name}" mark |> once name at Notes[name]"#;
    for addition in [
        "state left at Notes: Bounded".into(),
        "state last at Notes: Ordered<Int> = 0".into(),
        r#"state drafts at Notes: Set<Text> expires after 1 day at Notes ordered "a late one may get 410""#.into(),
        format!("{once} |> reply {{}}"),
    ] {
        fs::write(&path, format!("{FIRST}{addition}")).unwrap();
        let output = up_command(&path, &dir, &[]).output().unwrap();
        let said = printed(&output);
        assert!(!output.status.success() && said.contains("role `Notes` has no Raft groups"), "{said}");
        assert!(!said.contains("Starting"), "{said}");
    }
    fs::write(&path, FIRST).unwrap();
    let cluster = Cluster::up(&path, &dir, &[]);
    Client(cluster.address).ok("GET /notes/a");
}
